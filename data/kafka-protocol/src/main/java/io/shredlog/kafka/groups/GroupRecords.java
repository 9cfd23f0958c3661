package io.shredlog.kafka.groups;

import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.CONSUMER_GROUP_METADATA;
import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.CONSUMER_GROUP_PARTITION_METADATA;
import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.CONSUMER_GROUP_TARGET_ASSIGNMENT_METADATA;
import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.GROUP_METADATA;

import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.ProducerEpoch;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.jspecify.annotations.Nullable;

/** The stored form of the coordinator's records, the same in a log entry and in a snapshot. */
final class GroupRecords {
  private static final int ROWS_ONLY = 1;

  /** It has {@link Steps} before the rows, and is written only where there are any. */
  private static final int VERSION = 2;

  private static final Codec<Steps> STEPS = Codec.cbor(Steps.class);
  private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

  /** A key and value in Kafka's {@code __consumer_offsets} format. No value deletes the key. */
  record Row(byte[] key, byte @Nullable [] value) {
    /** A key begins with its type, of which the first two are those of offsets. */
    boolean isOffset() {
      return key.length >= Short.BYTES && ByteBuffer.wrap(key).getShort() <= 1;
    }

    /** Whether it is of a group as such, and so stays for as long as the group has offsets. */
    boolean outlivesMembers() {
      if (value == null || key.length < Short.BYTES) {
        return false;
      }
      short type = ByteBuffer.wrap(key).getShort();
      return type == GROUP_METADATA.id()
          ? listsNoMembers()
          : type == CONSUMER_GROUP_METADATA.id()
              || type == CONSUMER_GROUP_PARTITION_METADATA.id()
              || type == CONSUMER_GROUP_TARGET_ASSIGNMENT_METADATA.id();
    }

    /** A classic group has one row, with its members inside. */
    private boolean listsNoMembers() {
      try {
        return decoded().value().message() instanceof GroupMetadataValue group
            && group.members().isEmpty();
      } catch (RuntimeException _) {
        // A follower stores rows that it can't read, and weighing one must not stop it.
        return false;
      }
    }

    CoordinatorRecord decoded() {
      return SERDE.deserialize(ByteBuffer.wrap(key), Utils.wrapNullable(value));
    }
  }

  /** An offset that an open transaction has written. */
  record Pending(ProducerEpoch producer, Row row) {}

  /**
   * What transactions do, in this order, after the rows that are stored with it.
   *
   * @param recoveries in a snapshot, how often the shard had been recovered at each opening.
   *     Release 0.4.0 stores none.
   * @param recentIds in a snapshot, the transactional ids that have last written here
   */
  record Steps(
      List<Opening> opened,
      List<Pending> pending,
      List<Ending> ended,
      List<Long> recoveries,
      List<String> recentIds) {
    static final Steps NONE = new Steps(List.of(), List.of(), List.of());

    Steps {
      recoveries = Objects.requireNonNullElse(recoveries, List.of());
      recentIds = Objects.requireNonNullElse(recentIds, List.of());
    }

    Steps(List<Opening> opened, List<Pending> pending, List<Ending> ended) {
      this(opened, pending, ended, List.of(), List.of());
    }
  }

  record Contents(List<Row> rows, Steps steps) {}

  private GroupRecords() {}

  static void write(List<Row> rows, Steps steps, OutputStream stream) throws IOException {
    var out = new DataOutputStream(stream);
    if (steps.equals(Steps.NONE)) {
      out.writeByte(ROWS_ONLY);
    } else {
      byte[] encoded = STEPS.encode(steps);
      out.writeByte(VERSION);
      out.writeInt(encoded.length);
      out.write(encoded);
    }
    out.writeInt(rows.size());
    for (Row row : rows) {
      out.writeInt(row.key().length);
      out.write(row.key());
      out.writeInt(row.value() == null ? -1 : row.value().length);
      if (row.value() != null) {
        out.write(row.value());
      }
    }
    out.flush();
  }

  static Contents read(InputStream stream) throws IOException {
    var in = new DataInputStream(stream);
    int version = in.readUnsignedByte();
    if (version > VERSION) {
      throw new StoredFormat.NewerFormatException("A consumer-group shard", version, VERSION);
    }
    Steps steps = version == VERSION ? STEPS.decode(readBytes(in, in.readInt())) : Steps.NONE;
    List<Row> rows = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      byte[] key = readBytes(in, in.readInt());
      int valueLength = in.readInt();
      rows.add(new Row(key, valueLength < 0 ? null : readBytes(in, valueLength)));
    }
    return new Contents(rows, steps);
  }

  private static byte[] readBytes(DataInputStream in, int length) throws IOException {
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }
}
