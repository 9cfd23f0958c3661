package io.shredlog.keeper.tally;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.ledger.TallyBook;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The calls on one keeper's tally, since release 0.6.0. */
public final class TallyCalls {
  /** Extents to record in a book, by shard. */
  record Raise(String cluster, long book, Map<Integer, ShardExtent> extents) {}

  /** With {@code close}, the keeper records nothing more in that book. */
  record Read(long book, boolean close) {}

  /** How far a keeper's disk can be believed, if the keeper has restarted since a book began. */
  public enum Memory {
    SOUND,
    UNPROVEN,
    LOST
  }

  /**
   * What one keeper has in a book.
   *
   * @param scribe the keeper as it is now
   * @param closed whether it has been told to record no more there
   * @param willing whether it would be a scribe of the next
   */
  public record Page(
      TallyBook.Scribe scribe,
      Memory memory,
      boolean closed,
      boolean willing,
      Map<Integer, ShardExtent> extents) {}

  static final int EXTENT_BYTES = 1 + Long.BYTES + Integer.BYTES;

  /**
   * Succeeds once the extents are synced, with the nanoseconds that this took the keeper. It is
   * refused if the keeper knows of a further one.
   */
  static final Method<Raise, Long> RAISE =
      new Method<>(
          "tally.raise",
          Method.Lane.APPEND,
          Codec.of(TallyCalls::encode, TallyCalls::decode),
          Codec.of(
              nanos -> ByteBuffer.allocate(Long.BYTES).putLong(nanos).array(),
              bytes -> ByteBuffer.wrap(bytes).getLong()));

  static final Method<Read, Page> READ =
      Method.of("tally.read", Method.Lane.CONTROL, Read.class, Page.class);

  private TallyCalls() {}

  private static byte[] encode(Raise raise) {
    byte[] cluster = raise.cluster.getBytes(UTF_8);
    int bytes = Short.BYTES + cluster.length + Long.BYTES + EXTENT_BYTES * raise.extents.size();
    var out = ByteBuffer.allocate(bytes).putShort((short) cluster.length).put(cluster);
    return put(raise.extents, out.putLong(raise.book)).array();
  }

  private static Raise decode(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    byte[] cluster = new byte[Short.toUnsignedInt(in.getShort())];
    in.get(cluster);
    return new Raise(new String(cluster, UTF_8), in.getLong(), extentsIn(in));
  }

  static ByteBuffer put(Map<Integer, ShardExtent> extents, ByteBuffer out) {
    extents.forEach(
        (shard, extent) ->
            out.put(shard.byteValue()).putLong(extent.nextSlot()).putInt(extent.rows()));
    return out;
  }

  static Map<Integer, ShardExtent> extentsIn(ByteBuffer in) {
    var extents = new HashMap<Integer, ShardExtent>();
    while (in.hasRemaining()) {
      extents.put(Byte.toUnsignedInt(in.get()), new ShardExtent(in.getLong(), in.getInt()));
    }
    return extents;
  }
}
