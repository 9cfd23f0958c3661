package io.shredlog.cluster.health;

import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.raft.GroupHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The trouble of a node that can't reach a peer which another peer can. It may keep a majority
 * through the third, and go on leading a group that the second needs. A broken link has two ends,
 * so the one with more of them takes the blame, or both if they have as many.
 *
 * <p>Peers share a group, or one has needed the other in vain. Only that one knows of such a link,
 * so a third node passes its complaint on. Runs on the control loop.
 */
public final class BrokenLinks implements FitnessWatch.Trouble {
  private static final Method<Check, Reached[]> CHECK =
      Method.of("health.links", Method.Lane.CONTROL, Check.class, Reached[].class);
  private static final Duration PERIOD = Duration.ofMillis(700);
  private static final Duration TIMEOUT = PERIOD.multipliedBy(3);
  private static final long RECENT_NANOS = PERIOD.multipliedBy(2).toNanos();

  /** After a cut has healed, one connection may be made this much later than another. */
  private static final long BROKEN_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MOST_NAMED = 10;

  /** A node that shares no group is watched for this long after the last sign of trouble. */
  private static final long WATCH_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * Asks which of the sender's silent peers the receiver reaches.
   *
   * @param complaining those that have told the sender that the receiver is silent; absent before
   *     release 0.3.0
   */
  private record Check(List<NodeId> silent, int brokenLinks, List<NodeId> complaining) {
    Check {
      complaining = Objects.requireNonNullElse(complaining, List.of());
    }
  }

  private record Reached(NodeId node, int brokenLinks) {}

  private static final class Link {
    long answeredNanos;
    boolean hasAnswered;

    /** What the peer last said of its own links, to this node or to a third. */
    int brokenLinks;

    /** While it is silent: the first and last time that a third node reached it. */
    long firstReachedNanos;

    long lastReachedNanos;

    /** Those that have found it silent since it was last asked. */
    final Set<NodeId> complaining = new TreeSet<>();
  }

  private final Env env;
  private final Loop loop;
  private final GroupHost groups;
  private final Function<NodeId, String> names;
  private final Supplier<List<NodeId>> missed;
  private final Map<NodeId, Link> links = new TreeMap<>();
  private final Map<NodeId, Long> watchedSinceNanos = new TreeMap<>();

  /**
   * Starts watching.
   *
   * @param missed the hosts of groups that have not answered this node since it was last asked
   */
  public BrokenLinks(
      Env env, GroupHost groups, Supplier<List<NodeId>> missed, Function<NodeId, String> names) {
    this.missed = missed;
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.groups = groups;
    this.names = names;
    env.rpc().serve(CHECK, (from, check) -> loop.submit(() -> answer(from, check)));
    loop.every(PERIOD, this::ask);
  }

  @Override
  public Optional<String> reason() {
    List<NodeId> broken = peersWhere(this::isBroken);
    if (broken.stream().allMatch(peer -> link(peer).brokenLinks > broken.size())) {
      return Optional.empty();
    }
    String named = broken.stream().limit(MOST_NAMED).map(names).collect(Collectors.joining(", "));
    return Optional.of("It can't reach " + named + ", though others can. Check its network.");
  }

  private void ask() {
    Set<NodeId> peers = peers();
    links.keySet().retainAll(peers);
    // Counted from the first sign, so that both ends have the other's count before either acts.
    List<NodeId> silent = peersWhere(this::isSilent);
    int broken = peersWhere(this::othersReach).size();
    for (NodeId peer : peers) {
      Link link = link(peer);
      var check = new Check(silent, broken, List.copyOf(link.complaining));
      link.complaining.clear();
      loop.when(
          env.rpc().call(peer, CHECK, check, TIMEOUT),
          reached -> {
            link.answeredNanos = env.clock().nanos();
            link.hasAnswered = true;
            List.of(reached).forEach(this::othersReached);
          },
          _ -> {});
    }
  }

  private Reached[] answer(NodeId from, Check check) {
    link(from).brokenLinks = check.brokenLinks();
    check.complaining().forEach(this::watch);
    List<NodeId> reached =
        check.silent().stream()
            .filter(
                node -> links.containsKey(node) && link(node).hasAnswered && !isSilent(link(node)))
            .toList();
    reached.forEach(node -> link(node).complaining.add(from));
    if (!reached.isEmpty() || !check.complaining().isEmpty()) {
      watch(from);
    }
    return reached.stream()
        .map(node -> new Reached(node, link(node).brokenLinks))
        .toArray(Reached[]::new);
  }

  private Set<NodeId> peers() {
    missed.get().forEach(this::watch);
    watchedSinceNanos.values().removeIf(since -> env.clock().nanos() - since > WATCH_NANOS);
    var peers = new TreeSet<>(groups.peers());
    peers.addAll(watchedSinceNanos.keySet());
    peers.remove(env.self());
    return peers;
  }

  private void watch(NodeId node) {
    watchedSinceNanos.put(node, env.clock().nanos());
  }

  private void othersReached(Reached reached) {
    Link link = link(reached.node());
    long now = env.clock().nanos();
    link.firstReachedNanos = othersReach(link) ? link.firstReachedNanos : now;
    link.lastReachedNanos = now;
    link.brokenLinks = reached.brokenLinks();
  }

  private boolean isSilent(Link link) {
    return env.clock().nanos() - link.answeredNanos > RECENT_NANOS;
  }

  private boolean othersReach(Link link) {
    return isSilent(link) && env.clock().nanos() - link.lastReachedNanos <= RECENT_NANOS;
  }

  private boolean isBroken(Link link) {
    return othersReach(link)
        && link.lastReachedNanos - link.firstReachedNanos >= BROKEN_AFTER_NANOS;
  }

  private List<NodeId> peersWhere(Predicate<Link> condition) {
    return links.keySet().stream().filter(peer -> condition.test(link(peer))).toList();
  }

  private Link link(NodeId peer) {
    return links.computeIfAbsent(
        peer,
        _ -> {
          var link = new Link();
          link.answeredNanos = env.clock().nanos();
          link.lastReachedNanos = link.answeredNanos - RECENT_NANOS;
          return link;
        });
  }
}
