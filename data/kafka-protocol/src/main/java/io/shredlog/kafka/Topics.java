package io.shredlog.kafka;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.LostOffsets;
import java.util.HexFormat;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Streams, as Kafka names them. */
public final class Topics {
  private Topics() {}

  /**
   * The leader epoch of a Raft term. Clients ignore a lower one than they have seen, so it is the
   * highest after a recovery, and where terms have begun again, as after a takeover.
   */
  public static int epochOf(Rows rows, StreamInfo stream, long term) {
    return LostOffsets.replacesPartitions(rows, stream.id())
        ? Integer.MAX_VALUE
        : Math.clamp(term, 0, Integer.MAX_VALUE);
  }

  /** The topic id, which is the stream's id and so survives every migration. */
  public static Uuid idOf(StreamInfo stream) {
    return new Uuid(
        HexFormat.fromHexDigitsToLong(stream.id(), 0, 16),
        HexFormat.fromHexDigitsToLong(stream.id(), 16, 32));
  }

  /** The stream with that topic id, if any. */
  public static @Nullable StreamInfo withId(Rows rows, Uuid id) {
    HexFormat hex = HexFormat.of();
    return StreamInfo.withId(
        rows,
        hex.toHexDigits(id.getMostSignificantBits())
            + hex.toHexDigits(id.getLeastSignificantBits()));
  }

  /** Whether the stream exists and has that partition. */
  public static boolean hasPartition(Rows rows, String name, int partition) {
    return hasPartition(rows.get(StreamInfo.TABLE, name), partition);
  }

  /** The same, for a stream that has been looked up. */
  public static boolean hasPartition(@Nullable StreamInfo stream, int partition) {
    return stream != null && partition >= 0 && partition < stream.partitions();
  }
}
