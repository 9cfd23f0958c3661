package io.shredlog.cluster.recovery;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.keepers.KeepersOwner;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupHost;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes an operator's word for disks that no witness can vouch for. It needs no controller. */
public final class Vouching {
  /** Either some nodes, by name, or all. */
  public record Vouch(@Nullable List<String> nodes, boolean all) {}

  /**
   * What became of one node.
   *
   * @param replicas how many were waiting, and now count
   * @param old a witness has shown that its disk is an old copy, so nothing was done
   */
  public record Vouched(String name, boolean answered, int replicas, boolean old) {}

  public static final Route<Vouch, Vouched[]> VOUCH =
      Route.action(
          "node/vouch",
          "Say that nodes' disks were not restored from copies, so that they may vote.",
          Grant.ADMIN,
          Vouch.class,
          Vouched[].class);

  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Method<Nothing, Vouched> TAKE_WORD =
      Method.of("recovery.vouch", Method.Lane.CONTROL, Nothing.class, Vouched.class).asChange();

  private Vouching() {}

  /** Serves the route, and answers for this node's disk. */
  public static void serve(NodeContext context) {
    context.env().rpc().serve(TAKE_WORD, (_, _) -> takeWord(context));
    context.admin().serve(VOUCH, (_, request) -> vouch(context, request));
  }

  /** A drill's operator knows only its own disks, so it vouches for a keeper only by name. */
  private static CompletableFuture<Vouched[]> vouch(NodeContext context, Vouch request) {
    boolean sparesKeepers =
        request.all()
            && KeepersOwner.isAnother(context)
            && context.streams().restoreGuard().isDrill(context.metadata().image());
    List<NodeInfo> nodes =
        chosen(everyNode(context), request).stream()
            .filter(node -> !sparesKeepers || !node.has(Role.KEEPER))
            .toList();
    return (nodes.stream().anyMatch(node -> node.has(Role.KEEPER))
            ? KeepersOwner.requireThisOrGone(context)
            : Futures.done())
        .thenCompose(_ -> Futures.all(nodes.stream().map(node -> tell(context, node)).toList()))
        .thenApply(results -> results.toArray(Vouched[]::new));
  }

  /** Borrowed keepers may have no other cluster left to speak for them. */
  private static List<NodeInfo> everyNode(NodeContext context) {
    var nodes = new TreeMap<NodeId, NodeInfo>();
    context.leaders().keepers().all().forEach(keeper -> nodes.put(keeper.id(), keeper));
    context.metadata().image().all(NodeInfo.TABLE).forEach(node -> nodes.put(node.id(), node));
    return List.copyOf(nodes.values());
  }

  private static List<NodeInfo> chosen(List<NodeInfo> nodes, Vouch request) {
    List<String> names = request.nodes() == null ? List.of() : request.nodes();
    if (names.isEmpty() != request.all()) {
      throw Refusal.invalid("Give either the nodes' names or --all.");
    }
    for (String name : names) {
      if (nodes.stream().noneMatch(node -> node.name().equals(name))) {
        throw Refusal.notFound("There is no node " + name + ". See `shredlog cluster status`.");
      }
    }
    return nodes.stream().filter(node -> request.all() || names.contains(node.name())).toList();
  }

  private static CompletableFuture<Vouched> tell(NodeContext context, NodeInfo node) {
    return context
        .env()
        .rpc()
        .call(node.id(), TAKE_WORD, Nothing.NOTHING, TIMEOUT)
        .exceptionally(_ -> new Vouched(node.name(), false, 0, false));
  }

  private static CompletableFuture<Vouched> takeWord(NodeContext context) {
    GroupHost groups = context.groups();
    int waiting = DiskWatch.awaitingVouch(groups);
    return groups
        .vouchForDisk()
        .thenApply(taken -> new Vouched(context.self().name(), true, taken ? waiting : 0, !taken));
  }
}
