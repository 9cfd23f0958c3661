package io.shredlog.cluster.placement;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.raft.Rollback;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log nodes that may run on an old image of which only a silent witness knows. To the
 * controller, such a zone looks just like one that is down, so erasures wait for both.
 *
 * <p>Invariant: only an answer ends a doubt. Removing the node or the witness says nothing about
 * the image, so the doubt is recorded with both, and outlives them. A witness answers only from the
 * disk that it fell silent on, and only until that goes back, since an empty or old one has
 * forgotten what it met.
 *
 * <p>An image can be started after its node's removal too. So the removed nodes count as one more
 * that is always silent, until an operator writes that off, which lasts until the next removal.
 */
public final class UnheardNodes {
  /** The kind of the copy that stands for such a node. An operator may write it off. */
  public static final String KIND = "unheard-node";

  /** Asks a node whether it has been shown in this run that its disk is old. */
  private static final Method<Nothing, Rollback[]> OWN =
      Method.of("cluster.own-rollback", Method.Lane.CONTROL, Nothing.class, Rollback[].class);

  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** Stands for every node that has been removed. No real one has this id. */
  private static final Doubt REMOVED = new Doubt(new NodeId(0), "a removed node", List.of());

  /** By the node's id. */
  private static final Table<Doubt> TABLE = new Table<>("unheard-nodes", Doubt.class);

  /**
   * A keeper or a controller, with the disk that it fell silent on, if one was recorded.
   *
   * @param rollbacks how often that disk was known to have gone back by then; 0 before release
   *     0.6.0
   */
  record Witness(NodeId node, @Nullable DiskId disk, long rollbacks) {
    private static Witness in(Rows rows, NodeId node) {
      NodeInfo info = NodeInfo.find(rows, node);
      DiskId disk = info == null ? null : info.disk();
      return new Witness(node, disk, disk == null ? 0 : OldImages.known(rows, disk).size());
    }

    private boolean hasForgotten(Rows rows, Set<Rollback> met) {
      return disk != null
          && Stream.concat(
                      OldImages.known(rows, disk).stream(),
                      met.stream().filter(one -> one.disk().equals(disk)))
                  .distinct()
                  .count()
              > rollbacks;
    }
  }

  /**
   * A silent node, and the other witnesses that have not answered since it was silent with them.
   */
  record Doubt(NodeId node, String name, List<Witness> witnesses) {
    private static Doubt about(NodeInfo node) {
      return new Doubt(node.id(), node.name(), List.of());
    }

    private Doubt with(List<Witness> more) {
      Stream<Witness> all = Stream.concat(witnesses.stream(), more.stream());
      return new Doubt(
          node,
          name,
          all.filter(one -> !one.node.equals(node))
              .distinct()
              .sorted(Comparator.comparing(Witness::node))
              .toList());
    }

    private Doubt withOnly(Predicate<Witness> silent) {
      return new Doubt(node, name, witnesses.stream().filter(silent).toList());
    }

    private boolean stands() {
      return !witnesses.isEmpty();
    }

    private String key() {
      return node.toString();
    }

    private String copyId() {
      return KIND + "-" + (node.equals(REMOVED.node) ? "removed" : node);
    }

    private boolean isListed(Rows rows) {
      return rows.get(PlaintextCopy.TABLE, copyId()) != null;
    }

    boolean isIn(Rows rows, boolean asCopy) {
      return equals(rows.get(TABLE, key())) && (!asCopy || isListed(rows));
    }

    /** Only as a copy does it hold erasures up. */
    void addTo(MetadataEdit tx, boolean asCopy) {
      tx.put(TABLE, key(), this);
      if (asCopy && !isListed(tx)) {
        String what =
            "any old image on which %s has started, since it is out of reach together with a keeper or controller that may know of one"
                .formatted(name);
        PlaintextCopy.of(copyId(), KIND, what, null).listIn(tx);
      }
    }

    void removeFrom(MetadataEdit tx) {
      tx.delete(TABLE, key());
      if (isListed(tx)) {
        PlaintextCopy.remove(tx, copyId());
      }
    }
  }

  private final Env env;
  private final Set<Rollback> met;

  /** Whatever old disks it hears of are added to that set, from any thread. */
  UnheardNodes(Env env, Set<Rollback> met) {
    this.env = env;
    this.met = met;
  }

  /** Call it once the node has enrolled, which accounts for any disk but the recorded one. */
  public static void serve(Env env, Supplier<Optional<Rollback>> own) {
    env.rpc()
        .serve(
            OWN,
            (_, _) ->
                CompletableFuture.completedFuture(own.get().stream().toArray(Rollback[]::new)));
  }

  /**
   * The doubts that stand: those whose node doesn't answer, nor one of their witnesses or of the
   * late ones.
   */
  CompletableFuture<List<Doubt>> among(
      List<Doubt> suspects, List<NodeId> lateWitnesses, Rows rows) {
    List<Witness> late = lateWitnesses.stream().map(one -> Witness.in(rows, one)).toList();
    List<Doubt> doubts =
        suspects.stream().map(one -> one.with(late)).filter(Doubt::stands).toList();
    if (doubts.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<List<Witness>> witnesses =
        silentOf(
            doubts.stream().flatMap(one -> one.witnesses.stream()).distinct().toList(), this::ask);
    return silentOf(doubts.stream().map(Doubt::node).toList(), this::askOwn)
        .thenCompose(
            silent ->
                silent.isEmpty()
                    ? CompletableFuture.completedFuture(List.of())
                    : witnesses.thenApply(
                        away ->
                            doubts.stream()
                                .filter(one -> silent.contains(one.node))
                                .map(
                                    one ->
                                        one.withOnly(
                                            witness ->
                                                away.contains(witness)
                                                    || witness.hasForgotten(rows, met)))
                                .filter(Doubt::stands)
                                .toList()));
  }

  private CompletableFuture<Rollback[]> askOwn(NodeId node) {
    return node.equals(REMOVED.node)
        ? CompletableFuture.failedFuture(Refusal.unavailable("A removed node can't be asked."))
        : env.rpc().call(node, OWN, Nothing.NOTHING, LIMIT);
  }

  private CompletableFuture<Rollback[]> ask(Witness witness) {
    DiskId disk = witness.disk();
    return disk == null
        ? env.rpc().call(witness.node(), Rollback.ASK, Nothing.NOTHING, LIMIT)
        : env.rpc().call(witness.node(), Rollback.ASK_DISK, disk, LIMIT);
  }

  private <T> CompletableFuture<List<T>> silentOf(
      List<T> asked, Function<T, CompletableFuture<Rollback[]>> question) {
    return Futures.all(
            asked.stream()
                .map(
                    one ->
                        question
                            .apply(one)
                            .thenAccept(answer -> met.addAll(List.of(answer)))
                            .handle((_, error) -> Optional.of(one).filter(_ -> error != null)))
                .toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }

  /** The recorded doubts. That of a removed node is settled for good once it is written off. */
  static List<Doubt> open(Rows rows) {
    return rows.all(TABLE).stream()
        .filter(
            one ->
                NodeInfo.find(rows, one.node) != null
                    || !one.isListed(rows)
                    || PlaintextCopy.isOutstanding(rows, one.copyId()))
        .toList();
  }

  /** Those, and one with no witness for each other log node that has ever had a disk. */
  static List<Doubt> all(Rows rows) {
    List<Doubt> open = open(rows);
    Stream<Doubt> fresh =
        rows.all(NodeInfo.TABLE).stream()
            .filter(UnheardNodes::mayHaveImage)
            .filter(node -> open.stream().noneMatch(one -> one.node.equals(node.id())))
            .map(Doubt::about);
    boolean anyRemoved =
        OldImages.anyNodeWasRemoved(rows)
            && Releases.allows(rows, Release.V0_7)
            && rows.get(TABLE, REMOVED.key()) == null;
    return Stream.of(open.stream(), fresh, Stream.of(REMOVED).filter(_ -> anyRemoved))
        .flatMap(doubts -> doubts)
        .toList();
  }

  /** The operator's word on the nodes that were removed before says nothing of another. */
  static void endWriteOffOfRemoved(MetadataEdit tx) {
    if (REMOVED.isListed(tx) && !PlaintextCopy.isOutstanding(tx, REMOVED.copyId())) {
      REMOVED.removeFrom(tx);
    }
  }

  /**
   * Keeps a node that is removed while it is silent in doubt, until the witnesses have answered.
   */
  static void keepInMind(MetadataEdit tx, NodeInfo node) {
    Doubt doubt = Doubt.about(node);
    if (mayHaveImage(node) && tx.get(TABLE, doubt.key()) == null) {
      tx.put(TABLE, doubt.key(), doubt);
    }
  }

  static boolean mayHaveImage(NodeInfo node) {
    return node.has(Role.LOG) && node.disk() != null;
  }
}
