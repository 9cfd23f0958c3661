package io.shredlog.partitions.watch;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.watch.Standings.Standing;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Raises an alarm for each entity type that waits for a consumer on some partition, if it has not
 * moved there for its limit. Each partition is judged alone, so progress elsewhere hides nothing; a
 * quiet type or a gap has no events to wait. One call at a time.
 */
final class StallCheck {
  private static final Duration ALARM_LASTS = Duration.ofSeconds(4);

  // Looking behind stalled consumers reads this much in a round at most.
  private static final int LOOKS_PER_ROUND = 8;
  private static final int PAGES_PER_LOOK = 16;

  /**
   * The consumer has its alarm by then, and at full pace the search costs a tenth of a backfill.
   */
  private static final int LOOKS_FOR_MORE_TYPES = 1;

  /** Once some type is known to wait, others are looked for only this many offsets ahead. */
  private static final long FURTHEST_LOOK = 1_000_000;

  /**
   * An alarm is for a consumer and a type. Once other partitions have given it every declared one,
   * a search can find only an undeclared type, so it goes on in one of this many rounds.
   */
  private static final int ROUNDS_A_LOOK_FOR_STRAYS = 16;

  /** A consumer stops on all partitions at once, but is noticed to have a round or two apart. */
  private static final long SAME_STOP_NANOS = 2_000_000_000;

  // Kafka Connect names its sinks' groups so, and by default commits only this often.
  private static final String CONNECT_GROUP = "connect-";
  private static final long CONNECT_COMMITS_EVERY_MILLIS = 60_000;

  /** A consumer has stood at a {@link Standing#mark}, short of the end, since some time. */
  record Standstill(long mark, long sinceNanos) {}

  private record Key(Backlog.Place place, String consumer) {}

  private record Finding(String streamId, String consumer, String type) {}

  /** What waits at one place, for all who stand there. */
  private static final class Search {
    final Backlog backlog;
    long lookedInRound;

    /** The last time at which nothing is known to have waited. */
    volatile long emptyAtNanos = Long.MIN_VALUE;

    Search(Backlog backlog) {
      this.backlog = backlog;
    }

    void noteIfEmpty(long endOffset, long nanos) {
      if (backlog.countedTo() >= endOffset && backlog.byType().isEmpty()) {
        emptyAtNanos = nanos;
      }
    }
  }

  private final NodeContext node;
  private Map<Key, Long> earlierSince = Map.of();
  private Map<Key, Long> since = new HashMap<>();
  private Map<Backlog.Place, Search> earlierSearches = Map.of();
  private Map<Backlog.Place, Search> searches = new HashMap<>();

  // By finding, since when the consumer has stood at the place where it has stood longest.
  private Map<Finding, Long> earlierFindings = Map.of();
  private Map<Finding, Long> findings = new HashMap<>();

  private final Map<Search, Long> dueUpTo = new LinkedHashMap<>();
  private CompletableFuture<?> looks = Futures.done();
  private long round;

  StallCheck(NodeContext node) {
    this.node = node;
  }

  /**
   * Judges one partition's consumers, and gives those that stand short of its end.
   *
   * @param inherited what its last leader knew, since an election must not start limits afresh
   */
  Map<String, Standstill> check(
      LocalPartition partition,
      List<Standing> standings,
      RecentCommits commits,
      Map<String, Standstill> inherited) {
    long now = node.env().clock().nanos();
    long end = partition.state().stableEnd();
    Map<String, Standstill> still = new LinkedHashMap<>();
    for (Standing standing : standings) {
      if (standing.offset() >= end) {
        continue;
      }
      String name = standing.consumer().name();
      var place = new Backlog.Place(partition, standing.offset(), standing.consumer().types());
      Search search = searches.computeIfAbsent(place, this::searchAt);
      var key = new Key(place, name);
      long from = earlierSince.getOrDefault(key, since(inherited.get(name), standing, now));
      long until = now;
      String group = standing.group();
      if (group != null) {
        // A commit rightly stays put until a wanted event comes, and is then owed its full limit.
        search.noteIfEmpty(end, now);
        from = Math.max(from, search.emptyAtNanos);
        until = commits.heldAtNanos(group);
      }
      since.put(key, from);
      still.put(name, new Standstill(standing.mark(), from));
      long stoodMillis = (until - from) / 1_000_000;
      long limitMillis = limitMillis(standing);
      // Looking starts early, so that the alarm need not wait for it.
      if (stoodMillis >= limitMillis / 2) {
        for (String type : search.backlog.byType().keySet()) {
          findings.merge(new Finding(partition.streamId(), name, type), from, Math::min);
        }
        if (needsLook(search.backlog, place, end)
            && (round % ROUNDS_A_LOOK_FOR_STRAYS == 0
                || !hasEveryType(partition, standing, from))) {
          dueUpTo.put(search, end);
        }
      }
      if (stoodMillis < limitMillis && (now - from) / 1_000_000 >= limitMillis) {
        // Routine answers are some seconds old, and the alarm would be late by that much.
        commits.askNow();
      }
      if (stoodMillis >= limitMillis) {
        search
            .backlog
            .byType()
            .keySet()
            .forEach(type -> raise(partition.id(), standing, type, stoodMillis));
      }
    }
    return still;
  }

  /** Whether each type that a consumer wants waits for it where it has stood as long as here. */
  private boolean hasEveryType(LocalPartition partition, Standing standing, long sinceNanos) {
    List<String> wanted = standing.consumer().types();
    List<String> types = wanted.isEmpty() ? partition.declaredTypes() : wanted;
    return !types.isEmpty()
        && types.stream()
            .map(type -> new Finding(partition.streamId(), standing.consumer().name(), type))
            .map(earlierFindings::get)
            .allMatch(found -> found != null && found - sinceNanos <= SAME_STOP_NANOS);
  }

  /** Looks at what waits where that is due, and forgets those that this round did not check. */
  void endRound() {
    round++;
    if (looks.isDone()) {
      looks =
          Futures.all(
              Stream.concat(due(false), due(true).limit(LOOKS_FOR_MORE_TYPES))
                  .limit(LOOKS_PER_ROUND)
                  .toList()
                  .stream()
                  .map(due -> look(due.getKey(), due.getValue()))
                  .toList());
    }
    dueUpTo.clear();
    earlierSince = since;
    since = new HashMap<>();
    earlierFindings = findings;
    findings = new HashMap<>();
    earlierSearches = searches;
    searches = new HashMap<>();
  }

  /** The searches that have found something, or the others; the longest waiting first. */
  private Stream<Map.Entry<Search, Long>> due(boolean found) {
    return dueUpTo.entrySet().stream()
        .filter(due -> due.getKey().backlog.byType().isEmpty() != found)
        .sorted(Comparator.comparingLong(due -> due.getKey().lookedInRound));
  }

  private Search searchAt(Backlog.Place place) {
    Search earlier = earlierSearches.get(place);
    return earlier == null ? new Search(new Backlog(place)) : earlier;
  }

  private static long since(@Nullable Standstill inherited, Standing standing, long now) {
    return inherited != null && inherited.mark == standing.mark() ? inherited.sinceNanos : now;
  }

  private static long limitMillis(Standing standing) {
    String group = standing.group();
    long limit = standing.consumer().maxStallMillis();
    return group != null && group.startsWith(CONNECT_GROUP)
        ? Math.max(limit, limit + CONNECT_COMMITS_EVERY_MILLIS)
        : limit;
  }

  private static boolean needsLook(Backlog backlog, Backlog.Place place, long endOffset) {
    int found = backlog.byType().size();
    boolean enough =
        found > 0
            && (found == place.types().size()
                || backlog.countedTo() - place.offset() > FURTHEST_LOOK);
    return !enough && backlog.countedTo() < endOffset;
  }

  private CompletableFuture<Void> look(Search search, long endOffset) {
    search.lookedInRound = round;
    long now = node.env().clock().nanos();
    return search
        .backlog
        .count(endOffset, PAGES_PER_LOOK)
        .thenRun(() -> search.noteIfEmpty(endOffset, now));
  }

  private void raise(PartitionId partition, Standing standing, String type, long stoodMillis) {
    String name = standing.consumer().name();
    String advice =
        standing.group() == null
            ? "Check the consumer, or `shredlog consumer remove` it if it is gone. If it is meant to"
                + " leave partitions unread, declare it with `--some-partitions`."
            : ("Its group '%s' has committed no further. Check the consumer, give it a longer"
                    + " `--max-stall` if it seldom commits, or delete the group if it is unused.")
                .formatted(standing.group());
    String message =
        "Consumer '%s' has stood at offset %d of %s for %d s, with '%s' events waiting. %s"
            .formatted(name, standing.offset(), partition, stoodMillis / 1000, type, advice);
    Alarm alarm = Alarm.of("consumer-stalled", message).onStream(partition.stream());
    node.alarms().raise(alarm.onConsumer(name).onType(type), ALARM_LASTS);
  }
}
