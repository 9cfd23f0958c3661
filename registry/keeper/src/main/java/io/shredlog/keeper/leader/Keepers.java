package io.shredlog.keeper.leader;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.custody.CustodyCalls;
import io.shredlog.keeper.custody.CustodyCalls.Settled;
import io.shredlog.keeper.ledger.Custody;
import io.shredlog.keeper.ledger.Custody.Keeper;
import io.shredlog.keeper.ledger.Root;
import io.shredlog.keeper.ledger.Roots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The leader's dealings with each keeper: it tells them the committed root, and brings them their
 * shares of its latest candidate. One call of each kind is in flight to a keeper.
 */
final class Keepers {
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DEPOSIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final class Peer {
    @Nullable Settled answer;
    @Nullable DiskId disk;
    boolean settling;
    boolean depositing;
    // After a failure, the next try waits for the next poll.
    boolean resting;
    // Its last call failed. One that has yet to answer its first is not silent.
    boolean silent;
    // A root was committed without it, and it has not stored the latest since.
    boolean passedOver;
    // When it was last silent, or held the committed root.
    long excusedAtNanos;
  }

  private final Term term;
  private final MasterKey master;
  private final SortedMap<NodeId, Peer> peers = new TreeMap<>();
  private final Map<DiskId, Long> settled = new HashMap<>();
  private @Nullable CandidateRoot latest;

  Keepers(Term term, MasterKey master) {
    this.term = term;
    this.master = master;
  }

  /** This node, the intended keepers, and whoever may hold a share that still matters. */
  List<NodeId> nodes() {
    var nodes = new TreeSet<>(List.of(term.env().self()));
    term.keepers().forEach(keeper -> nodes.add(keeper.id()));
    for (Roots.Era era : term.state().roots().eras()) {
      era.custody().keepers().forEach(keeper -> nodes.add(keeper.node()));
    }
    return List.copyOf(nodes);
  }

  /** The intended keepers on their present disks, once all of those are known. */
  @Nullable Custody intended() {
    var keepers = new ArrayList<Keeper>();
    for (NodeInfo node : term.keepers()) {
      DiskId disk = peer(node.id()).disk;
      disk = disk != null ? disk : recordedDisk(node.id());
      if (disk == null) {
        return null;
      }
      keepers.add(new Keeper(node.id(), disk, node.zone()));
    }
    return new Custody(keepers);
  }

  /** The generation up to which a keeper's disk has confirmed destruction. */
  long settledBy(Keeper keeper) {
    return settled.getOrDefault(keeper.disk(), 0L);
  }

  /** What a node last said, if it is in reach. */
  @Nullable Settled answerOf(NodeId node) {
    return peer(node).answer;
  }

  /** Whether a node has yet to answer this leader, or to fail to. */
  boolean isUnheard(NodeId node) {
    return peer(node).answer == null && !peer(node).silent;
  }

  /** How long a node has been answering without a share of the committed root. */
  Duration lackingFor(NodeId node) {
    Peer peer = peer(node);
    return peer.answer == null || peer.answer.holdsRoot()
        ? Duration.ZERO
        : Duration.ofNanos(term.nanos() - peer.excusedAtNanos);
  }

  /**
   * Whether a candidate may be committed. Any half of the keepers can open it only if all hold it,
   * so it waits for every one that answers. One that is too slow is passed over, and not waited for
   * again until it has caught up.
   */
  boolean haveStored(CandidateRoot candidate) {
    if (!candidate.safe()) {
      return false;
    }
    List<Peer> awaited =
        candidate.custody.keepers().stream()
            .filter(keeper -> !candidate.holders.contains(keeper))
            .map(keeper -> peer(keeper.node()))
            .filter(peer -> !peer.silent && !peer.passedOver)
            .toList();
    if (!awaited.isEmpty() && candidate.waited(term.nanos()).compareTo(PATIENCE) < 0) {
      return false;
    }
    awaited.forEach(peer -> peer.passedOver = true);
    return true;
  }

  /** Tells every keeper the committed root. */
  void poll() {
    nodes().forEach(this::settle);
  }

  void offer(CandidateRoot candidate) {
    wipe();
    latest = candidate;
    deliver();
  }

  void wipe() {
    if (latest != null) {
      latest.wipe();
      latest = null;
    }
  }

  private void settle(NodeId node) {
    Peer peer = peer(node);
    if (peer.settling) {
      return;
    }
    peer.settling = true;
    // Only a root that has been opened condemns the ones before it: they may be all that is left.
    Root root = master.committedRoot();
    boolean believedToHold = latest != null && latest.root.equals(root) && holds(latest, node);
    term.when(
        term.env()
            .rpc()
            .call(node, CustodyCalls.SETTLE, new CustodyCalls.Settle(root), SETTLE_TIMEOUT),
        answer -> {
          peer.settling = false;
          peer.resting = false;
          if (root == null || answer.holdsRoot() || peer.answer == null) {
            peer.excusedAtNanos = term.nanos();
          }
          peer.silent = false;
          peer.answer = answer;
          peer.disk = answer.disk();
          settled.merge(answer.disk(), answer.generation(), Math::max);
          if (believedToHold && !answer.holdsRoot() && latest != null && latest.root.equals(root)) {
            latest.holders.removeIf(holder -> holder.node().equals(node));
          }
          if (!Objects.equals(root, master.committedRoot())) {
            settle(node);
          }
          deliver();
          term.changed();
        },
        _ -> {
          peer.settling = false;
          peer.silent = true;
          peer.answer = null;
          term.changed();
        });
  }

  private void deliver() {
    CandidateRoot candidate = latest;
    if (candidate == null) {
      return;
    }
    for (Keeper keeper : candidate.custody.keepers()) {
      Peer peer = peer(keeper.node());
      boolean ready = peer.answer != null && !peer.depositing && !peer.resting;
      if (ready && keeper.disk().equals(peer.disk) && !candidate.holders.contains(keeper)) {
        deposit(candidate, keeper, peer);
      }
    }
  }

  private void deposit(CandidateRoot candidate, Keeper keeper, Peer peer) {
    peer.depositing = true;
    var deposit = candidate.depositFor(keeper);
    Env env = term.env();
    // Encoding a storm's pages would keep the ledger's loop from renewing leases.
    term.when(
        env.threads()
            .live()
            .compose(
                () ->
                    env.rpc().call(keeper.node(), CustodyCalls.DEPOSIT, deposit, DEPOSIT_TIMEOUT)),
        _ -> {
          peer.depositing = false;
          deposit.share().wipe();
          candidate.holders.add(keeper);
          peer.passedOver &= !candidate.equals(latest);
          deliver();
          term.changed();
        },
        _ -> {
          peer.depositing = false;
          peer.resting = true;
        });
  }

  private static boolean holds(CandidateRoot candidate, NodeId node) {
    return candidate.holders.stream().anyMatch(holder -> holder.node().equals(node));
  }

  private @Nullable DiskId recordedDisk(NodeId node) {
    Roots roots = term.state().roots();
    return roots.eras().isEmpty()
        ? null
        : roots.custody().keepers().stream()
            .filter(keeper -> keeper.node().equals(node))
            .map(Keeper::disk)
            .findAny()
            .orElse(null);
  }

  private Peer peer(NodeId node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }
}
