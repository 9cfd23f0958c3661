package io.shredlog.cluster.placement;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.raft.Rollback;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the log nodes that may run on an old image of which only a silent witness knows. To the
 * controller, such a zone looks just like one that is down, so erasures wait for both.
 */
public final class UnheardNodes {
  /** The kind of the copy that stands for such a node. An operator may write it off. */
  public static final String KIND = "unheard-node";

  /** Asks a node whether it has been shown in this run that its disk is old. */
  private static final Method<Nothing, Rollback[]> OWN =
      Method.of("cluster.own-rollback", Method.Lane.CONTROL, Nothing.class, Rollback[].class);

  private static final Duration LIMIT = Duration.ofSeconds(2);

  private final Env env;
  private final Set<Rollback> met;

  /** Whatever old disks it hears of are added to that set, from any thread. */
  UnheardNodes(Env env, Set<Rollback> met) {
    this.env = env;
    this.met = met;
  }

  /** Call it once the node has reached the controller, which is a witness. */
  public static void serve(Env env, CompletableFuture<Rollback> own) {
    env.rpc()
        .serve(
            OWN,
            (_, _) ->
                CompletableFuture.completedFuture(
                    own.isDone() ? new Rollback[] {own.resultNow()} : new Rollback[0]));
  }

  /**
   * Those of the nodes that don't answer, if one of those witnesses, being another node, doesn't
   * either.
   */
  CompletableFuture<List<NodeInfo>> among(List<NodeInfo> nodes, List<NodeId> lateWitnesses) {
    List<NodeInfo> doubted =
        nodes.stream().filter(one -> hasOtherThan(one, lateWitnesses)).toList();
    if (doubted.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<NodeId>> witnesses = silentOf(lateWitnesses, Rollback.ASK);
    return silentOf(doubted.stream().map(NodeInfo::id).toList(), OWN)
        .thenCompose(
            silent ->
                silent.isEmpty()
                    ? CompletableFuture.completedFuture(List.of())
                    : witnesses.thenApply(
                        away ->
                            doubted.stream()
                                .filter(one -> silent.contains(one.id()) && hasOtherThan(one, away))
                                .toList()));
  }

  private static boolean hasOtherThan(NodeInfo node, List<NodeId> witnesses) {
    return witnesses.stream().anyMatch(witness -> !witness.equals(node.id()));
  }

  private CompletableFuture<List<NodeId>> silentOf(
      List<NodeId> nodes, Method<Nothing, Rollback[]> question) {
    return Futures.all(
            nodes.stream()
                .map(
                    node ->
                        env.rpc()
                            .call(node, question, Nothing.NOTHING, LIMIT)
                            .thenAccept(answer -> met.addAll(List.of(answer)))
                            .handle((_, error) -> Optional.of(node).filter(_ -> error != null)))
                .toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  /** The log nodes that have ever had a disk. */
  static List<NodeInfo> candidates(Rows rows) {
    return NodeInfo.withRole(rows, Role.LOG).stream().filter(node -> node.disk() != null).toList();
  }

  /** Their copies, written off or not. */
  static List<PlaintextCopy> listed(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, KIND + "-");
  }

  static String idOf(NodeInfo node) {
    return KIND + "-" + node.id();
  }

  static boolean isListed(Rows rows, NodeInfo node) {
    return rows.get(PlaintextCopy.TABLE, idOf(node)) != null;
  }

  static void list(MetadataEdit tx, NodeInfo node) {
    if (!isListed(tx, node)) {
      String what =
          "any old image on which %s has started, since it is out of reach together with a keeper or controller that may know of one"
              .formatted(node.name());
      PlaintextCopy.of(idOf(node), KIND, what, null).listIn(tx);
    }
  }
}
