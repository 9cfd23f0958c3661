package io.shredlog.env;

/**
 * A call between nodes. Its name is unique in the cluster.
 *
 * @param changes whether it would do harm by arriving late. It is then sent only while its {@link
 *     RequestScope} is wanted, and is refused if it arrives after its caller's time limit.
 */
public record Method<Q, R>(
    String name, Lane lane, Codec<Q> request, Codec<R> reply, boolean changes) {
  public Method(String name, Lane lane, Codec<Q> request, Codec<R> reply) {
    this(name, lane, request, reply, false);
  }

  /** The same call, as one that {@link #changes} something. */
  public Method<Q, R> asChange() {
    return new Method<>(name, lane, request, reply, true);
  }

  /** Each lane has its own connection, so that a large message never delays an urgent one. */
  public enum Lane {
    /** Small and urgent, such as leases. */
    CONTROL,
    /**
     * The steps of an append, such as replication. Its codecs and handlers run on {@link
     * Threads#raftLoop} or a network thread, so they must be brief.
     */
    APPEND,
    /** Anything else that a client is waiting for. */
    LIVE,
    /** Snapshots, the backfill's key look-ups and other background calls. */
    BULK,
    /** Range files, which can keep a connection full. */
    FILES,
    /** Probes, which need a connection that carries nothing else. */
    PROBES,
    /** Raft's heartbeats and votes, which are read by the thread that acts on them. */
    SIGNALS
  }

  /** A method whose request and reply are records. */
  public static <Q, R> Method<Q, R> of(String name, Lane lane, Class<Q> request, Class<R> reply) {
    return new Method<>(name, lane, Codec.cbor(request), Codec.cbor(reply));
  }
}
