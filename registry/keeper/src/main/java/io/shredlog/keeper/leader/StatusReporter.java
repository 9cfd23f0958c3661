package io.shredlog.keeper.leader;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.custody.CustodyCalls.Settled;
import io.shredlog.keeper.ledger.Custody;
import io.shredlog.keeper.ledger.LedgerQueries.KeeperRow;
import io.shredlog.keeper.ledger.LedgerQueries.Status;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells operators how one leader stands, and what it waits for. It changes nothing. */
record StatusReporter(
    Term term,
    Keepers keepers,
    MasterKey master,
    RootChanger changer,
    Punctures punctures,
    LeaseTable leases) {
  private static final Duration BEHIND_AFTER = Duration.ofSeconds(3);

  /** What keeps a position from {@code key-destroyed}, in words. */
  List<String> waitingFor(long position) {
    if (position <= term.state().erasures().keyDestroyedThrough()) {
      return List.of();
    }
    var reasons = new ArrayList<String>();
    punctures.shardsBehind(position).forEach(shard -> reasons.add("key shard " + shard));
    Root root = term.state().roots().root();
    CandidateRoot candidate = changer.candidate();
    if (root != null && master.root() == null) {
      reasons.add("enough keepers to open the master key");
    } else if (candidate != null) {
      candidate.custody.keepers().stream()
          .filter(keeper -> !candidate.holders.contains(keeper))
          .forEach(keeper -> reasons.add(nameOf(keeper.node()) + ", to store the new root"));
    }
    blockers().forEach(keeper -> reasons.add(describe(keeper) + ", to destroy its old share"));
    leases.behind(position).stream().limit(10).forEach(who -> reasons.add("a lease: " + who));
    return reasons.isEmpty() ? List.of("the next root") : reasons;
  }

  Status status() {
    Root root = term.state().roots().root();
    var rows = new ArrayList<KeeperRow>();
    for (NodeInfo node : term.keepers()) {
      Settled answer = keepers.answerOf(node.id());
      rows.add(
          new KeeperRow(
              node.name(),
              node.zone(),
              answer != null,
              answer != null && answer.holdsRoot(),
              answer == null ? 0 : answer.keyringBytes(),
              answer == null ? null : answer.release(),
              answer == null ? null : answer.wrapping()));
    }
    return new Status(
        nameOf(term.env().self()),
        root == null ? 0 : root.generation(),
        root == null ? 0 : root.threshold(),
        master.root() != null,
        term.state().roots().eras().size() == 1
            && term.state().roots().custody().equals(keepers.intended()),
        rows,
        blockers().map(this::describe).toList(),
        leases.size(),
        term.state().end());
  }

  void raiseAlarms() {
    Status status = status();
    for (KeeperRow keeper : status.keepers()) {
      if (!keeper.up()) {
        String message = " is out of reach. Start it, or see `shredlog keeper replace --help`.";
        raise(Alarm.of("keeper-down", keeper.name() + message).about(keeper.name()));
      }
    }
    for (NodeInfo keeper : term.keepers()) {
      if (keepers.lackingFor(keeper.id()).compareTo(BEHIND_AFTER) > 0) {
        String message =
            " has no share of the present root yet, so fewer keepers may be lost. Leave the others"
                + " running, and check its disk and network.";
        raise(Alarm.of("keeper-behind", keeper.name() + message).about(keeper.name()));
      }
    }
    if (status.keepers().stream().anyMatch(keeper -> keeper.wrapping() != null)) {
      String message =
          " keeps its shares in the clear, and other keepers wrap theirs. Give it a `share_wrap`,"
              + " and restart it.";
      status.keepers().stream()
          .filter(keeper -> keeper.up() && keeper.wrapping() == null)
          .map(KeeperRow::name)
          .forEach(name -> raise(Alarm.of("shares-unwrapped", name + message).about(name)));
    }
    if (master.isLocked()) {
      raise(
          Alarm.of(
              "master-key-locked",
              "Too few keepers hold a share of the master key. Start the keepers that are down."));
    }
    List<String> lost = blockers(this::isAway).map(this::describe).toList();
    if (term.state().roots().eras().size() > 1 && !lost.isEmpty()) {
      raise(
          Alarm.of(
              "lost-shares",
              "Erasures are waiting, because these could open an old master key between them: "
                  + String.join("; ", lost)
                  + ". Bring them back, or destroy them and run `shredlog keeper write-off`."));
    }
  }

  // The keepers that, between them, may still be able to open an old root.
  private Stream<Custody.Keeper> blockers() {
    return blockers(_ -> true);
  }

  private Stream<Custody.Keeper> blockers(Predicate<Custody.Keeper> counted) {
    Root root = term.state().roots().root();
    return root == null
        ? Stream.empty()
        : term.state().roots().eras().stream()
            .flatMap(
                era -> {
                  List<Custody.Keeper> late =
                      era.unconfirmed(root, keepers::settledBy).stream().filter(counted).toList();
                  return late.size() < era.custody().threshold() ? Stream.empty() : late.stream();
                })
            .distinct();
  }

  /** One that is in reach on the same disk will confirm in a moment. */
  private boolean isAway(Custody.Keeper keeper) {
    Custody present = keepers.intended();
    boolean sameDisk =
        present != null
            && present.keepers().stream().anyMatch(one -> one.disk().equals(keeper.disk()));
    return !sameDisk
        || (keepers.answerOf(keeper.node()) == null && !keepers.isUnheard(keeper.node()));
  }

  private void raise(Alarm alarm) {
    term.setup().alarms().accept(alarm);
  }

  private String describe(Custody.Keeper keeper) {
    return nameOf(keeper.node()) + " (disk " + keeper.disk() + ")";
  }

  private String nameOf(NodeId node) {
    return term.setup().names().apply(node);
  }
}
