package io.shredlog.partitions.watch;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.LostOffsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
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
   * @param unsealedBytes those of its events from before its first marker, once it has one
   * @param resumedAt the first offset in use after each gap that a recovery left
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
      long quarantined,
      @Nullable Long unsealedBytes,
      List<Long> resumedAt) {
    /** A node from before release 0.5.0 names no gaps. */
    public PartitionStats {
      resumedAt = Objects.requireNonNullElse(resumedAt, List.of());
    }

    /** The offsets from a position on. Those that were deleted or skipped wait for nobody. */
    public long offsetsFrom(long position) {
      long from = Math.max(position, startOffset);
      long all = LostOffsets.between(from, endOffset);
      // A gap is a whole number of skips long, so its end also says where it began.
      return resumedAt.stream()
          .filter(next -> next > from)
          .findFirst()
          .filter(
              next ->
                  from / LostOffsets.SKIP == next / LostOffsets.SKIP
                      || from % LostOffsets.SKIP > next % LostOffsets.SKIP)
          .map(next -> LostOffsets.between(next, endOffset))
          .orElse(all);
    }
  }

  /**
   * Consumers by name, and the numbers of the partitions that are left out for want of a leader.
   *
   * @param unseen the known consumers that have no position, so that nothing says how far behind
   *     they are
   * @param unknown the consumers that are left out since their groups' coordinators didn't answer
   */
  public record Lags(
      List<Lag> consumers, List<Integer> unreachable, List<String> unseen, List<String> unknown) {
    public static final Lags NONE = new Lags(List.of(), List.of(), List.of(), List.of());

    /** A node of release 0.3.0 names none as unknown. */
    public Lags {
      unknown = Objects.requireNonNullElse(unknown, List.of());
    }
  }

  /**
   * What one consumer has yet to handle: by its groups' commits or, if it has none, its fetches.
   *
   * @param offsetsBehind the events up to the ends, those of other types included. Each offset that
   *     was not counted is taken for one.
   * @param held those of them that a transaction holds up, which has been open for 10 s or more
   * @param counted whether every waiting event was counted; if not, the counts are lower bounds
   * @param recent whether all that waits is known to have come in the last 15 s
   * @param groups those whose commits it is behind at
   */
  public record Lag(
      String consumer,
      long offsetsBehind,
      @Nullable Long held,
      boolean counted,
      @Nullable Boolean recent,
      List<String> groups,
      List<TypeLag> types) {
    /** A node of release 0.3.0 names no groups. */
    public Lag {
      groups = Objects.requireNonNullElse(groups, List.of());
    }

    /** A node of release 0.5.0 doesn't say. */
    public long heldOffsets() {
      return Objects.requireNonNullElse(held, 0L);
    }

    Lag plus(Lag other) {
      Map<String, TypeLag> byType = new TreeMap<>();
      Stream.concat(types.stream(), other.types.stream())
          .forEach(type -> byType.merge(type.entityType(), type, TypeLag::plus));
      return new Lag(
          consumer,
          offsetsBehind + other.offsetsBehind,
          heldOffsets() + other.heldOffsets(),
          counted && other.counted,
          Boolean.TRUE.equals(recent) && Boolean.TRUE.equals(other.recent),
          Stream.concat(groups.stream(), other.groups.stream()).distinct().sorted().toList(),
          List.copyOf(byType.values()));
    }
  }

  /**
   * One consumer and entity type.
   *
   * @param delivered events sent since each node started; one that was fetched twice counts twice
   * @param lagSeconds the age of the oldest waiting event, by its own timestamp, but no less than
   *     it is known to have waited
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
