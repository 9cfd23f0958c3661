package io.shredlog.keeper;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.keepers.Heirs;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.custody.LedgerRecovery;
import io.shredlog.keeper.custody.Rewrapper;
import io.shredlog.keeper.custody.ShareFile;
import io.shredlog.keeper.custody.ShareHolder;
import io.shredlog.keeper.custody.ShareWrappers;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.keeper.leader.KeeperSetup;
import io.shredlog.keeper.leader.LedgerMachine;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs a keeper: a replica of the erasure ledger, and a share of the master key. */
public final class KeeperService {
  public static final GroupId LEDGER = GroupKind.LEDGER.group(0);

  private static final Duration MOST_ERROR = Duration.ofSeconds(1);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(5);

  private KeeperService() {}

  /** Starts one that has no wrapper. */
  public static void start(NodeContext node) {
    start(node, ShareWrappers.none(node.env()));
  }

  /** Blocks on the disk. */
  public static void start(NodeContext node, ShareWrappers.Unlocked shares) {
    if (node.settings().keyShards() > Address.SECRETS) {
      throw Refusal.invalid("A cluster has " + Address.SECRETS + " key shards at most.");
    }
    SpareRoom room = SpareRoom.hold(node.env());
    Heirs heirs = node.leaders().keepers().heirs();
    var file = new ShareFile(node.env().disk(), shares.key());
    var custodian = new ShareHolder(node.env(), node.diskId(), file, () -> allKeepers(node));
    var machine =
        new LedgerMachine(
            new KeeperSetup(
                node.env(),
                node.env().threads().ownLoop("ledger"),
                node.groups(),
                node.settings().clusterId(),
                node.settings().keyShards(),
                node.memoryBytes(),
                () -> ledgerTime(node),
                () -> Releases.inUse(node.metadata().image()),
                room::isWhole,
                () -> intended(node.metadata().image()),
                id -> nameOf(node.metadata().image(), id),
                custodian,
                alarm -> node.alarms().raise(alarm, ALARM_LASTS)));
    custodian.start();
    Rewrapper.start(node, shares.wrappers(), file);
    machine.serve();
    heirs.findOwnerWith(machine::owner);
    LedgerRecovery.serve(node.env(), machine::replica, custodian.vault());
    node.hosting()
        .register(
            GroupKind.LEDGER,
            (placement, foundedHere) ->
                new HostedLedger(
                    machine,
                    custodian,
                    node.groups()
                        .open(
                            GroupSpec.of(LEDGER, placement.founders(), foundedHere, machine)
                                .neverShrinking())));
  }

  /** The nodes that the ledger is placed on, by id. */
  public static List<NodeInfo> intended(Image image) {
    Placement placement = Placement.find(image, LEDGER);
    return placement == null
        ? List.of()
        : placement.replicas().stream()
            .flatMap(id -> Stream.ofNullable(NodeInfo.find(image, id)))
            .sorted(Comparator.comparing(NodeInfo::id))
            .toList();
  }

  private static String nameOf(Image image, NodeId id) {
    NodeInfo node = NodeInfo.find(image, id);
    return node == null ? "node " + id : node.name();
  }

  private static List<NodeId> allKeepers(NodeContext node) {
    return NodeInfo.withRole(node.metadata().image(), Role.KEEPER).stream()
        .map(NodeInfo::id)
        .toList();
  }

  private record HostedLedger(LedgerMachine machine, ShareHolder custodian, Replica<?> replica)
      implements Hosting.Hosted {
    @Override
    public boolean isWhole() {
      return custodian.holdsLatest();
    }

    @Override
    public CompletableFuture<Boolean> mayRemove(List<NodeId> leaving) {
      return machine.canDoWithout(leaving);
    }
  }

  /**
   * This keeper's clock, unless most nodes' say otherwise now. What is heard of theirs wavers by
   * the network's delays, and could date a request's steps out of order.
   */
  private static long ledgerTime(NodeContext node) {
    long own = node.env().clock().epochMillis();
    long agreed = node.time().reached().isPresent() ? node.time().bestGuess() : own;
    return Math.abs(own - agreed) <= MOST_ERROR.toMillis() ? own : agreed;
  }
}
