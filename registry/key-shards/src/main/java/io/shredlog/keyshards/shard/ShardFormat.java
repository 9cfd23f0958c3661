package io.shredlog.keyshards.shard;

import io.shredlog.env.Entropy;
import io.shredlog.env.StoredFormat.NewerFormatException;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Identity;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.raft.StateMachine;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;

/** What a key shard stores: the commands in its log, and its snapshots. Neither has an open key. */
public final class ShardFormat {
  private static final byte VERSION = 1;
  private static final byte CREATE = 1;
  private static final byte ERASE = 2;
  private static final byte LOAD = 3;
  private static final byte CUT = 4;
  private static final byte MEND = 5;
  private static final int HEADER_BYTES = 2 + 2 * Long.BYTES;
  static final int ROWS_PER_COPY = 16_384;
  private static final long[] NO_SLOTS = {};

  private ShardFormat() {}

  /** Offers a fresh key to each id. */
  static byte[] create(Identity identity, KeyIds ids, Entropy entropy) {
    var out =
        command(
            CREATE,
            identity,
            identity.firstSlot(),
            ShardTable.SEED_BYTES + ids.size() * KeyId.SIZE);
    out.put(entropy.bytes(ShardTable.SEED_BYTES)).asLongBuffer().put(ids.packed());
    return out.array();
  }

  static byte[] erase(Identity identity, ErasureEntries erasureEntries) {
    var out =
        command(
            ERASE, identity, erasureEntries.through(), erasureEntries.packed().length * Long.BYTES);
    out.asLongBuffer().put(erasureEntries.packed());
    return out.array();
  }

  static byte[] load(Identity identity, int firstRow, byte[] rows) {
    return command(LOAD, identity, firstRow, rows.length).put(rows).array();
  }

  /** Drops all but the first rows of a table that has yet to enter an epoch. */
  static byte[] cut(Identity identity, int epoch, int rowsKept) {
    return command(CUT, identity, epoch, Integer.BYTES).putInt(rowsKept).array();
  }

  /** Adds rows to a table that has yet to enter an epoch. */
  static byte[] mend(Identity identity, int epoch, int firstRow, byte[] rows) {
    return command(MEND, identity, epoch, Integer.BYTES + rows.length)
        .putInt(firstRow)
        .put(rows)
        .array();
  }

  static boolean isLoad(byte[] command) {
    return command[1] == LOAD || command[1] == MEND;
  }

  /** The epoch of the recovery or takeover that a command names, or 0. */
  static long recoveryOf(byte[] command) {
    return command[1] == CUT || command[1] == MEND
        ? ByteBuffer.wrap(command).getLong(HEADER_BYTES - Long.BYTES)
        : 0;
  }

  /** The table to apply a command to. Others are reading this one, so a cut makes another. */
  static ShardTable tableFor(byte[] command, ShardTable table) {
    if (command[0] != VERSION || command[1] != CUT) {
      return table;
    }
    var in = ByteBuffer.wrap(command).position(2);
    boolean due = in.getLong() == table.registry() && table.extent().epoch() < in.getLong();
    int rowsKept = in.getInt(HEADER_BYTES);
    return due && rowsKept < table.size() ? table.prefix(rowsKept) : table;
  }

  /**
   * Applies a command, and gives the slots that it erased; or nothing, having changed nothing, if
   * it came from another registry than the table's.
   */
  public static Optional<long[]> apply(byte[] command, ShardTable table) {
    var in = ByteBuffer.wrap(command);
    requireKnown("A key shard's log", in.get());
    byte kind = in.get();
    if (!table.bind(in.getLong())) {
      return Optional.empty();
    }
    long number = in.getLong();
    switch (kind) {
      case CREATE -> table.create(number, in);
      case LOAD -> table.load(Math.toIntExact(number), in);
      case CUT -> {}
      case MEND -> {
        if (table.extent().epoch() < number) {
          table.load(in.getInt(), in);
        }
      }
      case ERASE -> {
        return Optional.of(table.erase(erasureEntriesIn(command, table)));
      }
      default -> throw new IllegalStateException("unknown key shard command " + kind);
    }
    return Optional.of(NO_SLOTS);
  }

  /** Those of a command that erases. */
  static ErasureEntries erasureEntriesIn(byte[] command, ShardTable table) {
    var in = ByteBuffer.wrap(command).position(HEADER_BYTES - Long.BYTES);
    long through = in.getLong();
    long[] packed = new long[in.remaining() / Long.BYTES];
    in.asLongBuffer().get(packed);
    return new ErasureEntries(table.erasedThrough(), through, packed);
  }

  static StateMachine.Snapshot snapshot(ShardTable table, long lastCommand) {
    long registry = table.registry();
    long erasedThrough = table.erasedThrough();
    int size = table.size();
    return stream -> {
      var out = new DataOutputStream(stream);
      out.writeByte(VERSION);
      out.writeLong(registry);
      out.writeLong(erasedThrough);
      out.writeInt(size);
      for (int row = 0; row < size; row += ROWS_PER_COPY) {
        out.write(table.copy(row, Math.min(ROWS_PER_COPY, size - row)));
      }
      out.writeLong(lastCommand);
      out.flush();
    };
  }

  /** The table in a snapshot. */
  public static ShardTable restore(InputStream stream) throws IOException {
    var in = new DataInputStream(stream);
    requireKnown("A key shard's snapshot", in.readByte());
    var table = new ShardTable();
    table.bind(in.readLong());
    table.advanceTo(in.readLong());
    int size = in.readInt();
    byte[] rows = new byte[Math.min(size, ROWS_PER_COPY) * ShardTable.ROW_BYTES];
    for (int row = 0; row < size; row += ROWS_PER_COPY) {
      int length = Math.min(ROWS_PER_COPY, size - row) * ShardTable.ROW_BYTES;
      in.readFully(rows, 0, length);
      table.load(row, ByteBuffer.wrap(rows, 0, length));
    }
    return table;
  }

  /** Reads on from a snapshot's table. Releases before 0.3.0 end there, and ignore the rest. */
  static long lastCommand(InputStream stream, long snapshotIndex) throws IOException {
    byte[] rest = stream.readNBytes(Long.BYTES);
    return rest.length == 0 ? snapshotIndex : ByteBuffer.wrap(rest).getLong();
  }

  private static ByteBuffer command(byte kind, Identity identity, long number, int bodyBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + bodyBytes)
        .put(VERSION)
        .put(kind)
        .putLong(LedgerView.tagOf(identity))
        .putLong(number);
  }

  private static void requireKnown(String name, int version) {
    if (version > VERSION) {
      throw new NewerFormatException(name, version, VERSION);
    }
  }
}
