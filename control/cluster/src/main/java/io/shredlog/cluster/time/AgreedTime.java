package io.shredlog.cluster.time;

import static io.shredlog.cluster.time.HeardClocks.TRUSTED_NANOS;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The time by which things are dated and expire, in milliseconds since the epoch. It takes a
 * majority of this node's {@link ClockPanel}, whose silent members keep their seats, and where one
 * zone has most nodes, a majority of all nodes must not dissent. So neither one zone nor a minority
 * of clocks decides it, whichever nodes are down. Thread-safe.
 */
public final class AgreedTime {
  /** Why a request must be sent again while no time is {@link #known}. */
  public static final String UNKNOWN =
      "This node has yet to hear most nodes' clocks agree on the time. Try again, or start or remove those that are down.";

  private static final Duration ASK_EVERY = Duration.ofSeconds(5);
  private static final Duration AT_FIRST_ASK_EVERY = Duration.ofMillis(500);
  private static final Duration URGENTLY_ASK_EVERY = Duration.ofMillis(100);
  private static final Duration USUAL_PATIENCE = Duration.ofSeconds(2);
  private static final Duration MOST_SKEW = Duration.ofMinutes(5);
  private static final int MOST_CONTACTS = 15;

  /**
   * What the clocks said at a steady time. A majority had reached the earliest, and a majority had
   * not passed the latest. So the true time lay between them, unless a majority was wrong.
   *
   * @param isWhole whether every seat was heard, so that no minority can have moved it
   * @param mayDelete whether a majority of all nodes has been heard too
   */
  private record Vote(
      long earliest, long median, long latest, boolean isWhole, boolean mayDelete, long atNanos) {
    /** This vote, with one of all nodes. If they differ, nobody can tell which is right. */
    Vote and(@Nullable Vote all) {
      return all == null
          ? new Vote(earliest, median, latest, isWhole, false, atNanos)
          : new Vote(
              Math.min(earliest, all.earliest),
              median,
              Math.max(latest, all.latest),
              isWhole && agreesWith(all),
              true,
              atNanos);
    }

    boolean agreesWith(Vote other) {
      return Math.abs(median - other.median) <= MOST_SKEW.toMillis();
    }

    boolean isSound() {
      return isWhole || isNarrow();
    }

    boolean isNarrow() {
      return latest - earliest <= MOST_SKEW.toMillis();
    }

    Vote at(long nanos) {
      long since = millisOf(nanos - atNanos);
      return new Vote(earliest + since, median + since, latest + since, isWhole, mayDelete, nanos);
    }
  }

  private final Env env;
  private final Metadata metadata;
  private final KeeperDirectory keepers;
  private final Alarms alarms;
  private final HeardClocks heard;
  private volatile List<NodeId> contacts = List.of();
  private volatile List<NodeId> panel = List.of();
  private volatile List<NodeId> everyone = List.of();
  private volatile @Nullable Vote lastSound;

  /** The last vote of all nodes that agreed with a smaller panel's. */
  private volatile @Nullable Vote lastAgreed;

  public AgreedTime(Env env, Metadata metadata, KeeperDirectory keepers, Alarms alarms) {
    this.keepers = keepers;
    this.env = env;
    this.metadata = metadata;
    this.alarms = alarms;
    heard = new HeardClocks(env);
    Loop loop = env.threads().controlLoop();
    loop.execute(this::askUntilKnown);
    loop.every(ASK_EVERY, this::ask);
  }

  /** For deleting: a time that a majority has reached, or nothing while none is heard. */
  public OptionalLong reached() {
    Vote vote = voteSince(env.clock().nanos() - TRUSTED_NANOS);
    return vote == null || !vote.mayDelete ? OptionalLong.empty() : OptionalLong.of(vote.earliest);
  }

  /**
   * For dating what will expire. While no majority agrees, it runs on from the last time that one
   * did. Before that there is none.
   */
  public OptionalLong known() {
    Vote vote = sound();
    return vote == null ? OptionalLong.empty() : OptionalLong.of(vote.median);
  }

  /** The {@link #known} time, or a retriable refusal. */
  public long requireKnown() {
    return known().orElseThrow(() -> Refusal.unavailable(UNKNOWN));
  }

  /**
   * Where a late date does little harm: the {@link #known} time, or one that a majority has not
   * passed.
   */
  public OptionalLong knownOrLater() {
    OptionalLong known = known();
    Vote vote = voteSince(env.clock().nanos() - TRUSTED_NANOS);
    return known.isPresent() || vote == null ? known : OptionalLong.of(vote.latest);
  }

  /** For stamping an event: the {@link #known} time, or this node's if that is a little later. */
  public OptionalLong stamp() {
    OptionalLong known = known();
    return known.isEmpty() || isSkewed(known.getAsLong())
        ? known
        : OptionalLong.of(Math.max(known.getAsLong(), env.clock().epochMillis()));
  }

  /**
   * For the start of a period that must not end early. If no time is {@link #known}, or this node's
   * clock is far from it, the others may have been set too. It then asks them again, and refuses
   * unless a majority agrees.
   */
  public CompletableFuture<Long> awaitKnown() {
    return awaitKnown(USUAL_PATIENCE);
  }

  /** The same, asking for so long. */
  public CompletableFuture<Long> awaitKnown(Duration patience) {
    return await(Vote::isSound, patience).thenApply(Vote::latest);
  }

  /** For deleting. As {@link #awaitKnown}, but the majority need not agree. */
  public CompletableFuture<Long> awaitReached() {
    return await(Vote::mayDelete, USUAL_PATIENCE).thenApply(Vote::earliest);
  }

  /** Where a wrong time does no harm: the {@link #known} time, or the median of those heard. */
  public long bestGuess() {
    return known().orElseGet(this::medianHeard);
  }

  private CompletableFuture<Vote> await(Predicate<Vote> suffices, Duration patience) {
    Vote vote = sound();
    return vote != null && suffices.test(vote) && !isSkewed(vote.median)
        ? CompletableFuture.completedFuture(vote)
        : awaitSince(suffices, env.clock().nanos(), patience.dividedBy(URGENTLY_ASK_EVERY));
  }

  private CompletableFuture<Vote> awaitSince(
      Predicate<Vote> suffices, long sinceNanos, long tries) {
    Vote vote = voteSince(sinceNanos);
    if (vote != null && suffices.test(vote)) {
      return CompletableFuture.completedFuture(vote);
    } else if (tries == 0) {
      return CompletableFuture.failedFuture(Refusal.unavailable(UNKNOWN));
    }
    Loop loop = env.threads().controlLoop();
    loop.execute(() -> askUrgently(sinceNanos));
    return loop.sleep(URGENTLY_ASK_EVERY)
        .thenCompose(_ -> awaitSince(suffices, sinceNanos, tries - 1));
  }

  private @Nullable Vote sound() {
    long now = env.clock().nanos();
    Vote vote = voteSince(now - TRUSTED_NANOS);
    if (vote != null && vote.isSound()) {
      return vote;
    }
    Vote last = lastSound;
    return last == null ? null : last.at(now);
  }

  /** Null unless a majority has been heard since then. */
  private @Nullable Vote voteSince(long sinceNanos) {
    List<NodeId> seats = panel;
    List<NodeId> all = everyone;
    long now = env.clock().nanos();
    Vote vote = voteOf(seats, sinceNanos, now);
    if (vote == null || all.size() <= seats.size()) {
      return vote;
    }
    Vote ofAll = voteOf(all, sinceNanos, now);
    Vote last = lastAgreed;
    if (ofAll != null && ofAll.agreesWith(vote)) {
      // One that is taken while a zone's clocks are being set may have their time at one end.
      if (ofAll.isNarrow()) {
        lastAgreed = ofAll;
      }
    } else if (last != null) {
      // The largest zone is down, or it or the others have been set. What was last agreed tells
      // which.
      Vote before = last.at(now);
      return (ofAll != null && ofAll.agreesWith(before) ? ofAll : vote).and(before);
    }
    return vote.and(ofAll);
  }

  private @Nullable Vote voteOf(List<NodeId> seats, long sinceNanos, long now) {
    long[] times = timesOf(seats, sinceNanos, now);
    int majority = seats.size() / 2 + 1;
    return times.length < majority
        ? null
        : new Vote(
            times[times.length - majority],
            median(times),
            times[majority - 1],
            times.length == seats.size(),
            true,
            now);
  }

  /** This node's clock and those of the others that were heard since then, in order. */
  private long[] timesOf(List<NodeId> seats, long sinceNanos, long now) {
    long[] times = new long[seats.size()];
    int count = 0;
    for (NodeId seat : seats) {
      HeardClocks.Reading reading = heard.since(seat, sinceNanos);
      if (seat.equals(env.self())) {
        times[count++] = env.clock().epochMillis();
      } else if (reading != null) {
        times[count++] = reading.at(now);
      }
    }
    Arrays.sort(times, 0, count);
    return Arrays.copyOf(times, count);
  }

  private long medianHeard() {
    long now = env.clock().nanos();
    long[] times = timesOf(panel, now - TRUSTED_NANOS, now);
    return times.length == 0 ? env.clock().epochMillis() : median(times);
  }

  private static long median(long[] times) {
    return times[(times.length - 1) / 2];
  }

  private static long millisOf(long nanos) {
    return Duration.ofNanos(nanos).toMillis();
  }

  private void askUntilKnown() {
    if (sound() == null) {
      ask();
      env.threads().controlLoop().after(AT_FIRST_ASK_EVERY, this::askUntilKnown);
    }
  }

  /** Hearsay takes seconds, so each seat is asked itself. */
  private void askUrgently(long sinceNanos) {
    ask();
    everyone.stream()
        .filter(seat -> !contacts.contains(seat) && heard.since(seat, sinceNanos) == null)
        .forEach(seat -> heard.askTime(seat).thenRun(this::noteIfSound));
  }

  private void ask() {
    var nodes = new HashMap<NodeId, NodeInfo>();
    keepers.all().forEach(node -> nodes.put(node.id(), node));
    metadata.image().all(NodeInfo.TABLE).forEach(node -> nodes.put(node.id(), node));
    List<NodeId> ledger = keepers.hosts();
    // A node that was added and has never started has no clock yet.
    nodes
        .values()
        .removeIf(
            node ->
                node.disk() == null
                    && !ledger.contains(node.id())
                    && !node.id().equals(env.self()));
    // Metadata that lacks this node may lack most of the others too.
    if (nodes.containsKey(env.self())) {
      contacts = ClockPanel.of(env.self(), nodes.values(), MOST_CONTACTS);
      everyone = List.copyOf(nodes.keySet());
      panel = ClockPanel.of(env.self(), nodes.values(), nodes.size());
    }
    heard.forgetAllBut(nodes.keySet());
    checkOwnClock();
    for (NodeId other : contacts) {
      if (!other.equals(env.self())) {
        heard.askTime(other).thenRun(this::noteIfSound);
      }
    }
    if (everyone.size() > contacts.size()) {
      // A zone's only node is everyone's contact, and would tell all of all.
      ClockPanel.drawnBy(env.self(), nodes.values()).stream()
          .limit(MOST_CONTACTS)
          .skip(1)
          .forEach(other -> heard.askHearsay(other.id()).thenRun(this::noteIfSound));
    }
  }

  private void noteIfSound() {
    Vote vote = voteSince(env.clock().nanos() - TRUSTED_NANOS);
    if (vote != null && vote.isSound()) {
      lastSound = vote;
    }
  }

  private boolean isSkewed(long agreed) {
    return Math.abs(env.clock().epochMillis() - agreed) > MOST_SKEW.toMillis();
  }

  private void checkOwnClock() {
    long agreed = bestGuess();
    if (isSkewed(agreed)) {
      Duration skew = Duration.ofMillis(env.clock().epochMillis() - agreed);
      String name = NodeInfo.nameOf(metadata.image(), env.self());
      String message =
          "The clock of %s is %,d minutes %s the other nodes'. Set it."
              .formatted(name, skew.abs().toMinutes(), skew.isNegative() ? "behind" : "ahead of");
      alarms.raise(Alarm.of("clock-skew", message).about(name), ASK_EVERY.multipliedBy(2));
    }
  }
}
