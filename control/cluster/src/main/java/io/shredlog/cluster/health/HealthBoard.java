package io.shredlog.cluster.health;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.health.HealthCalls.Lead;
import io.shredlog.cluster.health.HealthCalls.NodeHealth;
import io.shredlog.cluster.health.HealthCalls.Overview;
import io.shredlog.cluster.health.HealthCalls.Report;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes' latest reports, held by the controller's leader. Its state is on one loop. */
public final class HealthBoard {
  /** A node that has been silent this long shows as down. */
  public static final Duration DOWN_AFTER = Duration.ofSeconds(5);

  /** A new leader has heard from every working node by then. */
  private static final Duration GATHERING = Duration.ofSeconds(3);

  private static final Report NO_REPORT =
      new Report(List.of(), 0, 0, 0, List.of(), List.of(), 0, null, List.of(), null, List.of());

  private record Heard(Report report, long atNanos) {}

  private final Env env;
  private final Loop loop;
  private final Metadata metadata;
  private final HealthReporter own;
  private final Map<NodeId, Heard> heard = new HashMap<>();
  private boolean leading;
  private long sinceNanos;

  public HealthBoard(Env env, Loop loop, Metadata metadata, HealthReporter own) {
    this.own = own;
    this.env = env;
    this.loop = loop;
    this.metadata = metadata;
    metadata.whileLeading(
        loop,
        () -> {
          leading = true;
          sinceNanos = env.clock().nanos();
          heard.clear();
          return () -> leading = false;
        });
    env.rpc().serve(HealthCalls.REPORT, (from, report) -> loop.submit(() -> take(from, report)));
    env.rpc().serve(HealthCalls.OVERVIEW, (_, _) -> loop.compose(this::overview));
    env.rpc().serve(SilentNodes.LIST, (_, _) -> loop.submit(this::latelySilent));
    env.rpc().serve(LaggingReplicas.LIST, (_, _) -> loop.submit(this::lags));
  }

  /** The nodes not heard from for this long, counting from when this node began to lead. */
  public Set<NodeId> silentFor(Duration time) {
    long now = env.clock().nanos();
    return metadata.image().all(NodeInfo.TABLE).stream()
        .map(NodeInfo::id)
        .filter(id -> now - lastHeard(id).atNanos() >= time.toNanos())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Whether every node has either reported to this leader, or is down. */
  public boolean knowsOfAll() {
    Set<NodeId> down = silentFor(DOWN_AFTER);
    return metadata.image().all(NodeInfo.TABLE).stream()
        .allMatch(node -> hasHeardFrom(node.id()) || down.contains(node.id()));
  }

  /** The nodes that are down, or none if this node does not lead, and so can't tell. */
  Set<NodeId> knownDown() {
    return leading ? silentFor(DOWN_AFTER) : Set.of();
  }

  /** The last report of each node that has made one. */
  public Map<NodeId, Report> reports() {
    return heard.keySet().stream()
        .collect(Collectors.toMap(node -> node, node -> lastHeard(node).report()));
  }

  /**
   * Whether a node has said, within that time, that it runs this build's release or a later one.
   */
  boolean isUpgraded(NodeId node, Duration within) {
    Heard last = lastHeard(node);
    Release release = last.report().release();
    return release != null
        && release.covers(Release.CURRENT)
        && env.clock().nanos() - last.atNanos() < within.toNanos();
  }

  boolean hasHeardFrom(NodeId node) {
    return heard.containsKey(node);
  }

  /** What each node last said that it leads. */
  Stream<Lead> leads() {
    return heard.values().stream().flatMap(one -> one.report().leads().stream());
  }

  private Heard lastHeard(NodeId node) {
    return heard.getOrDefault(node, new Heard(NO_REPORT, sinceNanos));
  }

  private Nothing take(NodeId from, Report report) {
    requireLeading();
    heard.put(from, new Heard(report, env.clock().nanos()));
    return Nothing.NOTHING;
  }

  private CompletableFuture<Overview> overview() {
    requireLeading();
    List<NodeId> all = metadata.image().all(NodeInfo.TABLE).stream().map(NodeInfo::id).toList();
    if ((!heard.keySet().containsAll(all) || own.expectsMore())
        && env.clock().nanos() - sinceNanos < GATHERING.toNanos()) {
      return loop.sleep(Duration.ofMillis(50)).thenCompose(_ -> overview());
    }
    Set<NodeId> silent = silentFor(DOWN_AFTER);
    return CompletableFuture.completedFuture(
        new Overview(
            all.stream()
                .sorted()
                .map(
                    id ->
                        new NodeHealth(
                            id, heard.containsKey(id) && !silent.contains(id), shownOf(id), false))
                .toList()));
  }

  /** What this node has raised since its last report may be all that a new leader has found. */
  private Report shownOf(NodeId node) {
    Report last = lastHeard(node).report();
    return node.equals(env.self()) ? last.withAlarms(own.own()) : last;
  }

  private NodeId[] latelySilent() {
    requireLeading();
    return silentFor(SilentNodes.AFTER).toArray(NodeId[]::new);
  }

  private LaggingReplicas.Lag[] lags() {
    requireLeading();
    Set<NodeId> silent = silentFor(SilentNodes.AFTER);
    return heard.entrySet().stream()
        .filter(one -> !silent.contains(one.getKey()))
        .flatMap(one -> one.getValue().report().lags().stream())
        .distinct()
        .toArray(LaggingReplicas.Lag[]::new);
  }

  private void requireLeading() {
    if (!leading) {
      throw Refusal.notLeader(null);
    }
  }
}
