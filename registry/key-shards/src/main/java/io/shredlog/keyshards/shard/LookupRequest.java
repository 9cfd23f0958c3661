package io.shredlog.keyshards.shard;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.nio.ByteBuffer;
import java.time.Duration;

/** A batched look-up for one shard's leader. Asking twice does no harm. */
public record LookupRequest(int shard, Kind kind, KeyIds ids) {
  /** The most ids in one question, so that none holds a thread or a loop for long. */
  public static final int MAX_IDS = 2048;

  /** The most questions of one kind that a node has on their way to a shard. */
  public static final int MAX_IN_FLIGHT = 4;

  private static final Duration SHORTEST_BULK_TRY = Duration.ofSeconds(3);
  private static final Duration LONGEST_BULK_TRY = Duration.ofSeconds(30);
  private static final Duration BULK_TRY_PER_NODE = Duration.ofMillis(50);

  private static final Codec<LookupRequest> CODEC =
      Codec.of(LookupRequest::toBytes, LookupRequest::read);

  /** For look-ups that a client is waiting for. */
  public static final Method<LookupRequest, LookupResults> LIVE =
      new Method<>("keys.ask", Method.Lane.APPEND, CODEC, LookupResults.CODEC);

  /** For the rest. */
  public static final Method<LookupRequest, LookupResults> BULK =
      new Method<>("keys.ask-bulk", Method.Lane.BULK, CODEC, LookupResults.CODEC);

  /**
   * With this many shards, a node has hundreds of connections to them, and its questions are small.
   */
  private static final int MANY_SHARDS = 32;

  /**
   * How long one try of a background question waits. As a backfill starts, every node's questions
   * are in a shard's queue at once, and giving up on them would waste what it has done.
   */
  public static Duration bulkTry(Image image) {
    return Duration.ofNanos(
        Math.clamp(
            BULK_TRY_PER_NODE.toNanos() * image.sizeOf(NodeInfo.TABLE),
            SHORTEST_BULK_TRY.toNanos(),
            LONGEST_BULK_TRY.toNanos()));
  }

  /** A background call to a shard, which shares the live calls' connection if there are many. */
  public static <Q, R> Method<Q, R> amongShards(int shards, Method<Q, R> background) {
    return shards < MANY_SHARDS
        ? background
        : new Method<>(background.name(), LIVE.lane(), background.request(), background.reply());
  }

  /** Ordinals are sent, so new kinds go last. */
  public enum Kind {
    /** Their keys, making those that are missing. */
    CREATE,
    /** Their keys, if they have any. */
    FIND,
    /** Whether a key would unwrap, erasure entries aside. No key is sent. */
    INSPECT,
    /**
     * The keys that one replica has now. Its "no key" proves nothing, so it needs no leader.
     * Release 0.1.0 lacks this kind.
     */
    PEEK
  }

  public int size() {
    return ids.size();
  }

  long hi(int index) {
    return ids.hi(index);
  }

  long lo(int index) {
    return ids.lo(index);
  }

  private byte[] toBytes() {
    var out = ByteBuffer.allocate(Integer.BYTES + 1 + ids.size() * KeyId.SIZE);
    out.putInt(shard).put((byte) kind.ordinal()).asLongBuffer().put(ids.packed());
    return out.array();
  }

  private static LookupRequest read(byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    int shard = in.getInt();
    Kind kind = Kind.values()[in.get()];
    long[] ids = new long[in.remaining() / Long.BYTES];
    in.asLongBuffer().get(ids);
    return new LookupRequest(shard, kind, new KeyIds(ids));
  }
}
