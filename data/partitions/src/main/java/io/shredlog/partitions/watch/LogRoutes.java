package io.shredlog.partitions.watch;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The admin operations that look at partitions and their consumers. */
public final class LogRoutes {
  public static final Route<OfStream, StreamStats> STATS =
      Route.query(
          "stream/stats",
          "Show a stream's offsets, size and counters.",
          Grant.ADMIN,
          OfStream.class,
          StreamStats.class);
  public static final Route<OfConsumers, Lags> LAG =
      Route.query(
          "consumer/lag",
          "Show what consumers have been sent, and what waits for them.",
          Grant.ADMIN,
          OfConsumers.class,
          Lags.class);

  private LogRoutes() {}

  public record OfStream(String stream) {}

  /** With a consumer named, more of the events that wait for it are counted. */
  public record OfConsumers(String stream, @Nullable String consumer) {}

  /** The partitions whose leaders answered, and the numbers of the others. */
  public record StreamStats(List<PartitionStats> partitions, List<Integer> unreachable) {}

  /**
   * One partition, as its leader has it.
   *
   * @param sealedFrom the offset from which the newest generation is sealed on append
   * @param logBytes the leader's files of events: its log, and any history that a migration sealed
   * @param lateWrites events about someone already erased, stored without their values
   * @param drifted events with a field that the policy does not declare
   * @param quarantined events kept although the policy could not wholly attribute them
   */
  public record PartitionStats(
      int partition,
      String leader,
      long startOffset,
      long endOffset,
      @Nullable Long sealedFrom,
      long logBytes,
      long lateWrites,
      long drifted,
      long quarantined) {}

  /**
   * Consumers by name, and the numbers of the partitions that are left out for want of a leader.
   *
   * @param unseen the known consumers that have no position, so that nothing says how far behind
   *     they are
   */
  public record Lags(List<Lag> consumers, List<Integer> unreachable, List<String> unseen) {
    /** A node of a release before 0.3.0 names none. */
    public Lags {
      unseen = Objects.requireNonNullElse(unseen, List.of());
    }
  }

  /**
   * One consumer, over the partitions that it has fetched.
   *
   * @param offsetsBehind how far its positions are from the ends, events of other types included
   * @param counted whether every waiting event was counted; if not, the counts are lower bounds
   */
  public record Lag(String consumer, long offsetsBehind, boolean counted, List<TypeLag> types) {}

  /**
   * One consumer and entity type.
   *
   * @param delivered events sent since each node started; one that was fetched twice counts twice
   * @param lagSeconds the age of the oldest waiting event, by its own timestamp
   */
  public record TypeLag(String entityType, long delivered, long waiting, double lagSeconds) {
    TypeLag plus(TypeLag other) {
      return new TypeLag(
          entityType,
          delivered + other.delivered,
          waiting + other.waiting,
          Math.max(lagSeconds, other.lagSeconds));
    }
  }
}
