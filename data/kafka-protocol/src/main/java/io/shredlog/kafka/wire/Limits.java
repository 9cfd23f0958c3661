package io.shredlog.kafka.wire;

import io.shredlog.env.Budget;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Room;
import java.time.Duration;
import java.util.function.Function;

/**
 * What clients may cost a node.
 *
 * @param rooms what all clients share
 * @param login from connecting to a proven password
 * @param transfer for one request to arrive, or one reply to leave, once it has begun to
 * @param idle for a connection with nothing to do
 */
public record Limits(
    int connections,
    Function<Budget, Room> rooms,
    Duration login,
    Duration transfer,
    Duration idle) {

  /** How long a node lets a connection idle. */
  public static final Duration USUAL_IDLE = Duration.ofMinutes(10);

  /** The largest Produce request. */
  public static final int PRODUCE_BYTES = 64 << 20;

  /** The largest request of any other kind. */
  static final int OTHER_BYTES = 4 << 20;

  /** The largest request before login, and the largest that needn't wait for request memory. */
  static final int SMALL_BYTES = 16 << 10;

  /** How many numbers and lengths one request may hold, which bounds the objects it decodes to. */
  static final int FIELDS = 500_000;

  /** A connection stops reading while this many of its requests are unanswered. */
  static final int PIPELINED_REQUESTS = 64;

  /** A connection stops reading while its unanswered requests hold this many bytes. */
  static final int PIPELINED_BYTES = 8 << 20;

  private static final int OWN_FILES = 1500;

  /** How many of the connections one principal may have, or one address before login. */
  int connectionsEach() {
    return Math.ceilDiv(connections, 5);
  }

  /**
   * How many connections leave a process the files that it needs itself: some for its peers and its
   * admin port, and room for partitions to be added and to grow.
   */
  public static long connectionsWithin(long mostOpenFiles, int partitions) {
    long kept = OWN_FILES + Math.max(mostOpenFiles / 4, 3L * partitions);
    return Math.max(mostOpenFiles / 16, mostOpenFiles - kept);
  }

  /** The limits of a node with that memory. */
  public static Limits standard(NodeMemory memory) {
    return new Limits(
        10_000, memory::room, Duration.ofSeconds(20), Duration.ofSeconds(30), USUAL_IDLE);
  }
}
