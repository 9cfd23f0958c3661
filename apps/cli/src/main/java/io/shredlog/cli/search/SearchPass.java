package io.shredlog.cli.search;

import io.shredlog.cli.Waiting;
import io.shredlog.cluster.admin.Route;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.ExportRoutes.Erased;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.ExportRoutes.Recheck;
import io.shredlog.migration.api.ExportRoutes.Search;
import io.shredlog.migration.api.FindRoutes;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One reading of every stream, for one list of people. */
public final class SearchPass {
  private static final int PLACES_AT_ONCE = 64;
  private static final int LARGE_EVENTS_AT_ONCE = 2;

  /** A longer list is sent only to the leaders that ask for it. */
  private static final int MOST_IDS_IN_EVERY_CALL = 1000;

  private static final int CALLS_A_SECOND_AT_A_RATE = 10;

  /** The admin API, riding out outages. Thread-safe. */
  public interface Cluster {
    <Q, R> R call(Route<Q, R> route, Q request);
  }

  /** Takes what is found, on the thread that runs the pass. */
  public interface Sink {
    void add(Place place, Found found) throws IOException;

    /** Follows each answer, when {@link #progress} accounts for just what has been added. */
    default void settled() throws IOException {}
  }

  /**
   * How far a pass has got.
   *
   * @param streams the marks of the streams that it covers
   * @param position the ledger's, from which erasures may have overtaken what it has found
   */
  public record Progress(
      Map<String, String> streams, List<Place> left, Gaps gaps, long read, long position) {
    /** For a pass that has ended, and is to read on from places that cover its gaps again. */
    public Progress goingOnFrom(List<Place> places) {
      return new Progress(streams, places, Gaps.NONE, 0, position);
    }
  }

  /**
   * What must be searched for again.
   *
   * @param people those who were erased during the pass
   * @param everything a stream has changed, so that its values may be in the wrong people's shares
   */
  public record Overtaken(Set<Integer> people, boolean everything) {}

  private record Asked(Place place, CompletableFuture<Found> answer) {}

  private final Cluster cluster;
  private final Route<Search, Found> route;
  private final @Nullable Boolean rivals;
  private final Executor calls;
  private final List<String> ids;
  private final @Nullable Long maxRate;
  private final Found first;
  private final Object sendingIds = new Object();
  private final Deque<Place> waiting = new ArrayDeque<>();
  private final Deque<Place> waitingLarge = new ArrayDeque<>();
  private final List<Place> underWay = new ArrayList<>();
  private final BlockingQueue<Asked> answered = new LinkedBlockingQueue<>();
  private final Map<String, String> streams;
  private Gaps gaps;
  private long read;
  private long position = Long.MAX_VALUE;

  /** Begins an export, which the audit trail records. */
  public SearchPass(
      Cluster cluster, List<String> ids, @Nullable String ref, @Nullable Long maxRate) {
    this(cluster, ExportRoutes.EXPORT, ids, null, ref, maxRate, Thread::startVirtualThread);
  }

  /** Likewise begins a search for links. Its calls block, each on that executor. */
  public static SearchPass ofTraces(
      Cluster cluster,
      List<String> ids,
      boolean rivals,
      @Nullable String ref,
      @Nullable Long maxRate,
      Executor calls) {
    return new SearchPass(cluster, FindRoutes.FIND, ids, rivals, ref, maxRate, calls);
  }

  private SearchPass(
      Cluster cluster,
      Route<Search, Found> route,
      List<String> ids,
      @Nullable Boolean rivals,
      @Nullable String ref,
      @Nullable Long maxRate,
      Executor calls) {
    this.route = route;
    this.rivals = rivals;
    this.calls = calls;
    this.cluster = cluster;
    this.ids = ids;
    this.maxRate = maxRate;
    first = cluster.call(route, new Search(onlyId(), list(), ref, null, null, null, rivals));
    streams = Objects.requireNonNullElse(first.streams(), Map.of());
    gaps = Gaps.of(first);
    first.next().forEach(this::leave);
  }

  /** One person is asked for as the previous release's nodes expect. */
  private @Nullable String onlyId() {
    return ids.size() == 1 ? ids.getFirst() : null;
  }

  private @Nullable List<String> list() {
    return ids.size() == 1 ? null : ids;
  }

  /** Goes on from an earlier run. Returns false if its places may mean something else by now. */
  public boolean resume(Progress earlier) {
    if (first.pass() == null || !follows(earlier.streams())) {
      return false;
    }
    // A stream that has come, or got its policy, since then is still to be read from its start.
    waiting.removeIf(place -> earlier.streams().containsKey(place.stream()));
    earlier.left().stream()
        .filter(place -> streams.containsKey(place.stream()))
        .forEach(this::leave);
    gaps = gaps.counting(earlier.gaps().unattributed(), earlier.gaps().lost());
    read = earlier.read();
    position = earlier.position();
    return true;
  }

  /** Whether what was found under those marks still stands. */
  public boolean follows(Map<String, String> earlier) {
    return stand(earlier, streams);
  }

  /** A stream that has been deleted since has put nobody's values in another's file. */
  private static boolean stand(Map<String, String> earlier, Map<String, String> now) {
    return earlier.entrySet().stream()
        .allMatch(mark -> mark.getValue().equals(now.getOrDefault(mark.getKey(), mark.getValue())));
  }

  /** The answer that began it. */
  public Found first() {
    return first;
  }

  public Progress progress() {
    List<Place> left = Stream.of(underWay, waiting, waitingLarge).flatMap(c -> c.stream()).toList();
    return new Progress(streams, left, gaps, read, position);
  }

  private int placesLeft() {
    return underWay.size() + waiting.size() + waitingLarge.size();
  }

  /** How far it has got, for a user. */
  public String describe() {
    return "%,d events read; %,d partitions left to search".formatted(read, placesLeft());
  }

  public void run(Sink sink) throws IOException {
    long startNanos = System.nanoTime();
    long readBefore = read;
    while (placesLeft() > 0) {
      Deque<Place> due = nextQueue();
      long waitNanos = Long.MAX_VALUE;
      if (due != null) {
        waitNanos = startNanos + nanosFor(read - readBefore) - System.nanoTime();
      }
      if (due != null && waitNanos <= 0) {
        ask(due.remove());
      } else {
        take(awaitAnswer(waitNanos), sink);
      }
    }
  }

  private @Nullable Deque<Place> nextQueue() {
    if (underWay.size() >= PLACES_AT_ONCE) {
      return null;
    }
    boolean hasRoom =
        underWay.stream().filter(Place::coversOneOffset).count() < LARGE_EVENTS_AT_ONCE;
    return hasRoom && !waitingLarge.isEmpty() ? waitingLarge : waiting.isEmpty() ? null : waiting;
  }

  /** The time that the rate allows for so many events, and for those that are being read. */
  private long nanosFor(long events) {
    return maxRate == null
        ? 0
        : (long) ((events + (double) underWay.size() * slice(maxRate)) * 1e9 / maxRate);
  }

  private static long slice(long rate) {
    return Math.ceilDiv(rate, CALLS_A_SECOND_AT_A_RATE);
  }

  private void ask(Place place) {
    underWay.add(place);
    CompletableFuture<Found> answer = CompletableFuture.supplyAsync(() -> search(place), calls);
    answer.whenComplete((_, _) -> answered.add(new Asked(place, answer)));
  }

  private @Nullable Asked awaitAnswer(long nanos) {
    try {
      return answered.poll(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      throw Waiting.interrupted();
    }
  }

  private Found search(Place place) {
    Long most = maxRate == null ? null : slice(maxRate);
    Found found = search(place, ids.size() <= MOST_IDS_IN_EVERY_CALL, most);
    if (found.needsIds() == null) {
      return found;
    }
    // One at a time, and briefly, so that each leader is sent the list once.
    synchronized (sendingIds) {
      found = search(place, false, 1L);
      return found.needsIds() == null ? found : search(place, true, 1L);
    }
  }

  private Found search(Place place, boolean withIds, @Nullable Long mostEvents) {
    var search =
        new Search(
            onlyId(), withIds ? list() : null, null, first.pass(), place, mostEvents, rivals);
    return cluster.call(route, search);
  }

  private void take(@Nullable Asked asked, Sink sink) throws IOException {
    if (asked == null) {
      return;
    }
    Found found;
    try {
      found = asked.answer().join();
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
    }
    if (found.needsIds() == null) {
      sink.add(asked.place(), found);
    }
    underWay.remove(asked.place());
    found.next().forEach(this::leave);
    gaps = gaps.counting(found.unattributed(), found.lost());
    read += Objects.requireNonNullElse(found.read(), 0L);
    if (found.position() != null && !found.events().isEmpty()) {
      position = Math.min(position, found.position());
    }
    sink.settled();
  }

  private void leave(Place place) {
    (place.coversOneOffset() ? waitingLarge : waiting).add(place);
  }

  /** For a pass that has ended. */
  public Overtaken overtaken() {
    var recheck = new Recheck(ids, Objects.requireNonNull(first.pass()), position);
    Erased since = cluster.call(ExportRoutes.RECHECK, recheck);
    // A node of release 0.6.0 gives no marks.
    Map<String, String> now = Objects.requireNonNullElse(since.streams(), streams);
    return new Overtaken(Set.copyOf(since.people()), !stand(streams, now));
  }
}
