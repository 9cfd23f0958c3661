package io.shredlog.imports.work;

import io.shredlog.cluster.Metadata;
import io.shredlog.env.Refusal;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import io.shredlog.partitions.Partition;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One reader's share of each running import: every so many of the partitions that this node leads.
 * An import that has had a setback sits out for a second. One thread uses this.
 */
final class Shares {
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  /** Finding which partitions this node leads takes a look at each, so not every step does it. */
  private static final long FRESH_NANOS = Duration.ofMillis(250).toNanos();

  /** Some of an import's partitions, by number. */
  record Share(Import row, Map<Integer, Partition> partitions) {
    Partition partition(int index) {
      return Objects.requireNonNull(partitions.get(index));
    }

    /** A leader that was paused may ask for what its successor has long since copied. */
    void requireStillNeeded(Source source, int index, long offset) {
      source.await(partition(index).replica().confirmLeadership());
      if (partition(index).state().appendedEnd() > offset) {
        throw Refusal.unavailable("The log has gone on without this reader, which starts again.");
      }
    }

    /** A log that was recovered or restored is copied again, so its comparison starts afresh. */
    void forgetLostChecks(Source source, Metadata metadata) {
      partitions.forEach(
          (index, partition) -> {
            CheckProgress checked = CheckProgress.of(metadata.image(), row, index);
            if (checked.isAheadOf(row, partition.state().appendedEnd())) {
              source.await(partition.replica().confirmLeadership());
              source.await(
                  metadata.update(tx -> checked.forget(tx, row, partition.state().appendedEnd())));
            }
          });
    }
  }

  /** A share that is different now has both ended and begun. */
  record Changes(List<Share> ended, List<Share> begun) {
    List<Import> rowsBegun() {
      return begun.stream().map(Share::row).toList();
    }
  }

  private final LedPartitions led;
  private final int lane;
  private final int lanes;
  private final Map<String, Long> restingSinceNanos = new HashMap<>();
  private Map<String, Share> byTopic = Map.of();
  private @Nullable Setbacks last;
  private @Nullable List<Import> sharedOut;
  private long sharedOutAtNanos;

  Shares(LedPartitions led, int lane, int lanes) {
    this.led = led;
    this.lane = lane;
    this.lanes = lanes;
  }

  LedPartitions led() {
    return led;
  }

  int lanes() {
    return lanes;
  }

  boolean isEmpty() {
    return byTopic.isEmpty();
  }

  Collection<Share> all() {
    return byTopic.values();
  }

  Share of(String topic) {
    return Objects.requireNonNull(byTopic.get(topic));
  }

  /** Begins a step, which will have these setbacks. */
  Changes update(Setbacks setbacks) {
    long now = System.nanoTime();
    List<Import> rows = led.imports().get();
    if (rows.equals(sharedOut)
        && now - sharedOutAtNanos < FRESH_NANOS
        && last != null
        && last.isEmpty()) {
      last = setbacks;
      return new Changes(List.of(), List.of());
    }
    sharedOut = rows;
    sharedOutAtNanos = now;
    restingSinceNanos.values().removeIf(since -> now - since > REST_NANOS);
    Map<String, Share> before = byTopic;
    Map<String, Share> after = new HashMap<>();
    for (Import row : rows) {
      if (last != null && last.has(row)) {
        restingSinceNanos.put(row.stream(), now);
      }
      if (row.isCopying() && !restingSinceNanos.containsKey(row.stream())) {
        after.put(row.topic(), shareOf(row));
      }
    }
    after.values().removeIf(share -> share.partitions.isEmpty());
    byTopic = after;
    last = setbacks;
    return new Changes(missing(before, after), missing(after, before));
  }

  /** Has every share begin afresh at the next step. */
  void forget() {
    sharedOut = null;
    byTopic = Map.of();
  }

  private Share shareOf(Import row) {
    List<Partition> all = led.of(row);
    Map<Integer, Partition> own = new TreeMap<>();
    for (int rank = Math.floorMod(lane - (long) row.stream().hashCode(), lanes);
        rank < all.size();
        rank += lanes) {
      own.put(all.get(rank).id().index(), all.get(rank));
    }
    return new Share(row, own);
  }

  private static List<Share> missing(Map<String, Share> these, Map<String, Share> from) {
    return these.values().stream()
        .filter(share -> !share.equals(from.get(share.row.topic())))
        .toList();
  }
}
