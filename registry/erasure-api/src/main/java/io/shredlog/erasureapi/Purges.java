package io.shredlog.erasureapi;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.RestoreGuard;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keeper.NotedConsumers.Span;
import io.shredlog.keeper.NotedConsumers.Told;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Erasures.Story;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far consumers have purged their own copies. A consumer has read the notices before its commit
 * on the erasure topic, in a group that has its name. An erasure entry's offset there is one less
 * than its position, so a committed offset is the last position read.
 *
 * @param readThrough every group on the topic, and every consumer that was given personal data
 * @param confirming those that are declared to commit only once they have purged
 * @param missed where ids expired before each had read them, so that no commit counts
 * @param told from where each has been there to read ids before they expired
 */
public record Purges(
    SortedMap<String, Long> readThrough,
    Set<String> confirming,
    Map<String, Span> missed,
    Map<String, Told> told) {
  /** The erasure topic. */
  public static final String TOPIC = "shredlog-erasures";

  /**
   * As if nobody had committed. The metadata is asked for last, since a consumer's note goes only
   * once that has its name.
   */
  public static CompletableFuture<Purges> uncommitted(
      NotedConsumers notes, RestoreGuard restores, Supplier<CompletableFuture<Image>> metadata) {
    return notes
        .served()
        .thenCompose(
            served ->
                metadata
                    .get()
                    .thenCompose(
                        rows ->
                            restores
                                .drillReaders(rows)
                                .thenCompose(
                                    drilled ->
                                        notes
                                            .missed()
                                            .thenCompose(
                                                missed ->
                                                    notes
                                                        .told()
                                                        .thenApply(
                                                            told ->
                                                                of(
                                                                    rows, served, drilled, missed,
                                                                    told))))));
  }

  private static Purges of(
      Rows rows,
      Set<String> served,
      Set<String> drilled,
      Map<String, Span> missed,
      Map<String, Told> told) {
    var read = new TreeMap<String, Long>();
    Stream.of(served, drilled, Recipients.of(rows))
        .flatMap(Set::stream)
        .forEach(name -> read.put(name, 0L));
    Set<String> confirming =
        rows.all(ConsumerInfo.TABLE).stream()
            .filter(consumer -> consumer.habits().commitConfirmsPurge())
            .map(ConsumerInfo::name)
            .collect(Collectors.toSet());
    return new Purges(read, confirming, missed, told);
  }

  /** The same, with the groups' commits as they are now. */
  public CompletableFuture<Purges> withCommits(NodeContext node) {
    if (node.metadata().image().get(StreamInfo.TABLE, TOPIC) == null) {
      return CompletableFuture.completedFuture(this);
    }
    return node.admin()
        .call("shredlog", OffsetRoutes.LIST, Nothing.NOTHING)
        .thenApply(
            offsets -> {
              var read = new TreeMap<>(readThrough);
              for (OffsetRoutes.Committed committed : offsets) {
                if (committed.stream().equals(TOPIC)) {
                  read.put(committed.group(), committed.offset());
                }
              }
              return new Purges(read, confirming, missed, told);
            });
  }

  public List<String> confirmed(Story request) {
    return names(name -> hasRead(name, request) && confirming.contains(name));
  }

  public List<String> unconfirmed(Story request) {
    return names(name -> !hasRead(name, request) || !confirming.contains(name));
  }

  /** The unconfirmed that have read those notices, and whose commits say no more than that. */
  public List<String> notified(Story request) {
    return names(name -> hasRead(name, request) && !confirming.contains(name));
  }

  /** Those that have not committed as far as a position. */
  public List<String> behind(long position) {
    return names(name -> readThrough.getOrDefault(name, 0L) < position);
  }

  /** Whether a consumer has ever committed on the topic, or is declared to. */
  boolean follows(String name) {
    return readThrough.getOrDefault(name, 0L) > 0 || confirming.contains(name);
  }

  /** Whose missed spans would change, and to what, if these notices lost their ids now. */
  public SortedMap<String, Span> missedIfExpired(Span notices) {
    var changed = new TreeMap<String, Span>();
    for (Set<String> names : List.of(readThrough.keySet(), confirming)) {
      for (String name : names) {
        long read = readThrough.getOrDefault(name, 0L);
        if (read < notices.through()) {
          var unread = new Span(Math.max(read, notices.after()), notices.through());
          changed.put(name, unread.and(missed.getOrDefault(name, unread)));
        }
      }
    }
    return changed;
  }

  /** Whose notes of what they were told would change in the same case. */
  public SortedMap<String, Told> toldIfExpired(Span notices) {
    var changed = new TreeMap<String, Told>();
    for (Set<String> names : List.of(readThrough.keySet(), confirming, told.keySet())) {
      for (String name : names) {
        Told before = told.getOrDefault(name, Told.NOTHING);
        boolean wasThere = before.after() != Told.NOTHING.after();
        if (knows(name) != wasThere) {
          changed.put(
              name,
              new Told(wasThere ? Told.NOTHING.after() : notices.after(), before.purgedThrough()));
        }
      }
    }
    return changed;
  }

  /** Whether an expiry would note what a consumer misses. */
  boolean knows(String name) {
    return readThrough.containsKey(name) || confirming.contains(name);
  }

  private boolean hasRead(String name, Story request) {
    long through =
        request
            .marks()
            .mapToLong(Erasures.Mark::through)
            .reduce(request.run().through(), Math::max);
    Span lost = missed.get(name);
    Long plaintextAt = request.plaintextAt();
    return readThrough.getOrDefault(name, 0L) >= through
        && (lost == null || !lost.overlaps(new Span(request.run().after(), through)))
        && (plaintextAt == null
            || told.getOrDefault(name, Told.NOTHING).purgedThrough() >= plaintextAt)
        && request.sequels().stream()
            .allMatch(sequel -> canPurge(told.getOrDefault(name, Told.NOTHING), sequel));
  }

  /** The notice of a keep's end has no id, and only points to the person's own. */
  private static boolean canPurge(Told told, Erasures.Sequel sequel) {
    Long namedAfter = sequel.namedAfter();
    Erasures.Mark erased = sequel.erased();
    return namedAfter == null
        || erased == null
        || told.after() <= namedAfter
        || told.purgedThrough() >= erased.through();
  }

  private List<String> names(Predicate<String> which) {
    return readThrough.keySet().stream().filter(which).toList();
  }
}
