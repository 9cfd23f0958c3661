package io.shredlog.cluster.placement;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.cluster.placement.UnheardNodes.Doubt;
import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Rollback;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists the plaintext that comes back when a log node's disk is put back from an image.
 *
 * <p>Invariant: from when a witness has met such a disk, no erasure passes it. Either the node has
 * accounted for its files, or the controller, which asks the witnesses before it calls anyone
 * erased, lists the whole disk until the node does. If it can ask neither, it lists the node as one
 * of the {@link UnheardNodes}.
 */
public final class OldImages {
  private static final String ID_PREFIX = "image-";

  /** The id and the kind of the copy that stands for their images. */
  private static final String REMOVED = "removed-nodes";

  private static final Duration ASK_LIMIT = Duration.ofSeconds(2);

  /** How long the other witnesses are awaited, once half of the keepers have answered. */
  private static final Duration WAIT_FOR_ALL = Duration.ofMillis(300);

  /** The rollbacks that have been listed or accounted for, by their copies' ids. */
  private static final Table<Rollback> KNOWN = new Table<>("rollbacks", Rollback.class);

  private OldImages() {}

  /**
   * Lists each old disk that a witness has met and these rows don't know of, and strikes off the
   * {@link UnheardNodes} that are no longer in doubt. Gives whether the list has changed.
   *
   * @param beforeErasing whether people are about to be called erased. Only then are such nodes
   *     listed as copies.
   */
  public static CompletableFuture<Boolean> review(
      NodeContext node, Rows rows, boolean beforeErasing) {

    List<Doubt> doubted = hasHadPlaintext(rows) ? UnheardNodes.all(rows) : List.of();
    List<NodeId> keepers = node.leaders().keepers().hosts();
    var met = new CopyOnWriteArraySet<Rollback>();
    return askWitnesses(node.env(), keepers, controllersThatRan(rows), met)
        .thenCompose(
            late ->
                new UnheardNodes(node.env(), met)
                    .among(doubted, late, rows)
                    .thenCompose(
                        unheard -> record(node, rows, List.copyOf(met), unheard, beforeErasing))
                    .thenCompose(
                        changed ->
                            changed || late.isEmpty() || !beforeErasing
                                ? CompletableFuture.completedFuture(changed)
                                : node.metadata()
                                    .latest()
                                    .thenApply(now -> anyDiskDiffers(rows, now))));
  }

  /** One that has never enrolled has never been made anybody's witness. */
  private static List<NodeInfo> controllersThatRan(Rows rows) {
    return NodeInfo.withRole(rows, Role.CONTROLLER).stream()
        .filter(controller -> controller.disk() != null)
        .toList();
  }

  /** A node that has just answered may have accounted for its disk after those rows were read. */
  private static boolean anyDiskDiffers(Rows before, Rows now) {
    return before.all(NodeInfo.TABLE).stream()
        .anyMatch(
            then -> {
              NodeInfo node = NodeInfo.find(now, then.id());
              return node != null && !Objects.equals(node.disk(), then.disk());
            });
  }

  private static CompletableFuture<Boolean> record(
      NodeContext node, Rows rows, List<Rollback> met, List<Doubt> unheard, boolean asCopies) {
    List<NodeId> standing = unheard.stream().map(Doubt::node).toList();
    List<Doubt> settled =
        UnheardNodes.open(rows).stream().filter(one -> !standing.contains(one.node())).toList();
    if (settled.isEmpty()
        && met.stream().allMatch(one -> isKnown(rows, one))
        && unheard.stream().allMatch(one -> one.isIn(rows, asCopies))) {
      return CompletableFuture.completedFuture(false);
    }
    List<NodeId> keepers = node.leaders().keepers().hosts();
    return node.metadata()
        .update(
            tx -> {
              met.forEach(one -> list(tx, one, keepers));
              unheard.forEach(one -> one.addTo(tx, asCopies));
              settled.forEach(one -> one.removeFrom(tx));
            })
        .thenApply(_ -> true);
  }

  /** Adds what they have met to that set, and gives those that have not answered. */
  private static CompletableFuture<List<NodeId>> askWitnesses(
      Env env, List<NodeId> keepers, List<NodeInfo> controllers, Set<Rollback> met) {
    List<NodeId> witnesses =
        Stream.concat(keepers.stream(), controllers.stream().map(NodeInfo::id)).toList();
    var late = new CopyOnWriteArraySet<>(witnesses);
    var keepersHeard = new AtomicInteger();
    var over = new CompletableFuture<Void>();
    int half = Math.ceilDiv(keepers.size(), 2);
    var calls = new ArrayList<CompletableFuture<Void>>();
    for (NodeId witness : witnesses) {
      calls.add(
          env.rpc()
              .call(witness, Rollback.ASK, Nothing.NOTHING, ASK_LIMIT)
              .thenAccept(
                  answer -> {
                    met.addAll(List.of(answer));
                    late.remove(witness);
                    if (keepers.contains(witness) && keepersHeard.incrementAndGet() == half) {
                      env.threads().sharedLoop().after(WAIT_FOR_ALL, () -> over.complete(null));
                    }
                  })
              .exceptionally(_ -> null));
    }
    Futures.all(calls).thenRun(() -> over.complete(null));
    return over.thenApply(
        _ -> {
          if (keepersHeard.get() < half) {
            throw Refusal.unavailable(
                "Half of the keepers must say whether a node runs on an old image. Start them.");
          }
          return List.copyOf(late);
        });
  }

  private static void list(MetadataEdit tx, Rollback rollback, List<NodeId> keepers) {
    if (isKnown(tx, rollback)) {
      return;
    }
    String id = idOf(rollback);
    tx.put(KNOWN, id, rollback);
    NodeInfo node = NodeInfo.find(tx, rollback.node());
    if (node == null ? keepers.contains(rollback.node()) : !node.has(Role.LOG)) {
      return;
    }
    String what =
        "an old image on disk %s of %s, which has yet to say what that holds"
            .formatted(rollback.disk(), NodeInfo.nameOf(tx, rollback.node()));
    var copy =
        new PlaintextCopy(
            id, PlaintextCopy.DISK, what, null, null, rollback.node(), rollback.disk(), 0, null);
    (node != null && rollback.disk().equals(node.disk()) ? copy : copy.lost()).saveIn(tx);
  }

  /** The copies that stand for the whole of that disk, until its node accounts for it. */
  public static List<PlaintextCopy> listed(Rows rows, DiskId disk) {
    return rows.withPrefix(PlaintextCopy.TABLE, prefixOf(disk)).stream()
        .filter(copy -> copy.writtenOff() == null)
        .toList();
  }

  /** Accounts for a disk whose own node has learnt that it is old. */
  public static void account(MetadataEdit tx, Rollback own, List<GroupId> stored) {
    tx.put(KNOWN, idOf(own), own);
    account(tx, own.node(), own.disk(), stored);
  }

  /**
   * Lists each stream of which the disk may have plaintext, whether or not it is placed there or
   * still exists. The node strikes each off once it has looked, or deleted it.
   *
   * @param stored the groups that had a folder there when the node started
   */
  public static void account(MetadataEdit tx, NodeId self, DiskId disk, List<GroupId> stored) {
    Enrolment.distrust(tx, self, disk);
    Map<String, StreamInfo> streams =
        tx.all(StreamInfo.TABLE).stream()
            .collect(Collectors.toMap(StreamInfo::id, stream -> stream));
    for (String id :
        stored.stream().flatMap(group -> GroupKind.streamOf(group).stream()).distinct().toList()) {
      var holding = new StreamOnDisk(id, self, NodeInfo.nameOf(tx, self), disk);
      StreamInfo stream = streams.get(id);
      if (stream == null || hasHadPlaintext(tx, stream)) {
        holding.listAsCopyOf(tx, stream);
      }
    }
    listed(tx, disk).forEach(copy -> PlaintextCopy.remove(tx, copy.id()));
  }

  /** For a node that is being removed, and doesn't answer. */
  static void doubt(MetadataEdit tx, NodeInfo node) {
    UnheardNodes.keepInMind(tx, node);
  }

  /**
   * No cluster can see an image of a removed node that reaches no witness, so receipts say that
   * they don't cover one. One row stands for all such nodes, since every receipt repeats it.
   */
  static void writeOff(MetadataEdit tx, NodeInfo node, String principal) {
    if (UnheardNodes.mayHaveImage(node) && hasHadPlaintext(tx)) {
      String others =
          tx.get(PlaintextCopy.TABLE, REMOVED) == null
              ? ""
              : " or of a node that was removed before it";
      String what = "any old image of " + node.name() + others;
      PlaintextCopy.of(REMOVED, REMOVED, what, null)
          .writeOff("written off by " + principal + " (the node was removed)")
          .saveIn(tx);
      UnheardNodes.endWriteOffOfRemoved(tx);
    }
  }

  /** Whether one may have left an image with plaintext. */
  static boolean anyNodeWasRemoved(Rows rows) {
    return rows.get(PlaintextCopy.TABLE, REMOVED) != null;
  }

  /** The keepers go on remembering the disks of a cluster that was taken over. */
  public static void inherit(MetadataEdit tx, Rows old) {
    old.all(KNOWN).forEach(rollback -> tx.put(KNOWN, idOf(rollback), rollback));
  }

  /** Nothing says what a deleted stream held. */
  private static boolean hasHadPlaintext(Rows rows) {
    return UsedOffsets.anyStreamWasDeleted(rows)
        || rows.all(StreamInfo.TABLE).stream()
            .anyMatch(stream -> !stream.isOwn() && hasHadPlaintext(rows, stream));
  }

  private static boolean hasHadPlaintext(Rows rows, StreamInfo stream) {
    return stream.contents() == StreamInfo.Contents.PLAINTEXT
        || Purge.find(rows, stream.id()) != null
        || stream.newestGeneration() > stream.originOf(0).generation();
  }

  static List<Rollback> known(Rows rows, DiskId disk) {
    return rows.withPrefix(KNOWN, prefixOf(disk));
  }

  private static boolean isKnown(Rows rows, Rollback rollback) {
    return rows.get(KNOWN, idOf(rollback)) != null;
  }

  private static String idOf(Rollback rollback) {
    return prefixOf(rollback.disk()) + Long.toHexString(rollback.run());
  }

  private static String prefixOf(DiskId disk) {
    return ID_PREFIX + disk + "-";
  }
}
