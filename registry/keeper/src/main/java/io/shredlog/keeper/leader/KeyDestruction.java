package io.shredlog.keeper.leader;

import io.shredlog.env.NodeId;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.keeper.ledger.Root;
import io.shredlog.keeper.ledger.Roots;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes erasure entries to {@code key-destroyed}: the shards report their slots, a root without
 * them is committed, the roots before it are destroyed, and every lease has passed them or run out.
 */
final class KeyDestruction {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration POLL_EVERY = Duration.ofMillis(500);
  private static final Duration ALARM_EVERY = Duration.ofSeconds(2);

  final Term term;
  final LeaseTable leases;
  final Punctures punctures;
  final MasterKey master;
  final StatusReporter reporter;
  final KeeperReleases releases;

  private final LedgerState state;
  private final Keepers keepers;
  private final RootChanger changer;
  // Committed roots whose predecessors are not yet known to be destroyed, oldest first.
  private final List<Root> unconfirmed = new ArrayList<>();
  // The latest root of which nothing earlier is left.
  private @Nullable Root sole;
  private boolean recording;

  KeyDestruction(
      KeeperSetup setup,
      Replica<CompletableFuture<Outcome>> replica,
      long termNumber,
      LedgerState state) {
    Root root = state.roots().root();
    LedgerState.Registry registry = state.registry();
    this.state = state;
    this.term = new Term(setup, replica, termNumber, state, this::review);
    this.leases = new LeaseTable(state.erasures().keyDestroyedThrough(), term.nanos());
    this.punctures =
        new Punctures(
            registry == null ? setup.shards() : registry.shards(),
            root == null ? 0 : root.puncturedThrough());
    this.master = new MasterKey(term);
    this.keepers = new Keepers(term, master);
    this.changer = new RootChanger(term, keepers, master, punctures);
    this.reporter = new StatusReporter(term, keepers, master, changer, punctures, leases);
    this.releases = new KeeperReleases(term, keepers, reporter);
  }

  void start() {
    // Nobody is granted a lease before the registry is founded.
    if (state.registry() != null) {
      leases.assumeUnknownLease(term.nanos());
    }
    term.every(TICK, this::tick);
    term.every(POLL_EVERY, keepers::poll);
    term.every(ALARM_EVERY, reporter::raiseAlarms);
    keepers.poll();
    term.changed();
  }

  void end() {
    term.end();
    master.wipe();
    keepers.wipe();
    changer.wipe();
  }

  /** Whether no share that still matters, and no part of the present custody, is on these nodes. */
  boolean canDoWithout(List<NodeId> leaving) {
    Roots roots = state.roots();
    return roots.eras().size() == 1
        && roots.custody().keepers().stream().noneMatch(keeper -> leaving.contains(keeper.node()));
  }

  private void tick() {
    leases.tick(state.end(), term.nanos());
    term.changed();
  }

  private void review() {
    punctures.skipOthers(state.erasures().erasureEntries());
    changer.step();
    noteDestroyedRoots();
    if (sole != null && !recording) {
      record(sole);
    }
  }

  private void noteDestroyedRoots() {
    Roots roots = state.roots();
    // A root that has not been opened proves nothing: the next may be drawn from an earlier one.
    Root root = master.committedRoot();
    if (root != null && !root.equals(sole) && !unconfirmed.contains(root)) {
      // The oldest is kept so that a run of quick changes can't starve it of confirmations.
      if (unconfirmed.size() == 2) {
        unconfirmed.removeLast();
      }
      unconfirmed.add(root);
    }
    while (!unconfirmed.isEmpty()
        && roots.destroyedBefore(unconfirmed.getFirst(), keepers::settledBy)) {
      sole = unconfirmed.removeFirst();
    }
  }

  private void record(Root root) {
    long passed = leases.pass(root.puncturedThrough(), term.nanos());
    if (passed > state.erasures().keyDestroyedThrough()
        || root.cuts() > state.cutsDestroyed()
        || state.roots().eras().getFirst().lastGeneration() < root.generation()) {
      recording = true;
      long now = term.setup().time().getAsLong();
      term.when(
          term.propose(new Command.Destroyed(passed, root.cuts(), root.generation(), now)),
          _ -> {
            recording = false;
            term.changed();
          },
          _ -> recording = false);
    }
  }
}
