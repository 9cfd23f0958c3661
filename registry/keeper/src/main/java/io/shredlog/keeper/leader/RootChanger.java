package io.shredlog.keeper.leader;

import io.shredlog.cluster.Alarm;
import io.shredlog.env.Entropy;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.keyring.Keyring;
import io.shredlog.keeper.keyring.PageKey;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Custody;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.keeper.ledger.Root;
import io.shredlog.keeper.ledger.Roots;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the root: draws a candidate without the reported slots, has it stored safely, and
 * commits it. {@link Keepers} then has the old shares destroyed. One step runs at a time, and each
 * is chosen from the ledger's state, so a new leader needs nothing from the last.
 */
final class RootChanger {
  static final Duration CHANGE_EVERY = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(RootChanger.class);
  private static final Duration RETRY_AFTER = Duration.ofMillis(200);

  /** What the next root must lack. It is kept until a root that does is committed. */
  private record Work(Punctures.Batch batch, List<LedgerState.Cut> cuts, int cutCount) {}

  private record Drawn(CandidateRoot candidate, PageKey top) {}

  private final Term term;
  private final Keepers keepers;
  private final MasterKey master;
  private final Punctures punctures;
  private @Nullable Work work;
  private @Nullable Drawn drawn;
  private boolean busy;
  // A term starts with a change, which condemns whatever candidates the last leader left.
  private long changeAtNanos;

  RootChanger(Term term, Keepers keepers, MasterKey master, Punctures punctures) {
    this.term = term;
    this.keepers = keepers;
    this.master = master;
    this.punctures = punctures;
    this.changeAtNanos = term.nanos();
  }

  /** The candidate that is waiting to be stored safely, if any. */
  @Nullable CandidateRoot candidate() {
    return drawn == null ? null : drawn.candidate;
  }

  void step() {
    if (busy) {
      return;
    }
    Roots roots = term.state().roots();
    Root root = roots.root();
    Custody intended = safeIntendedCustody();
    if (term.state().registry() == null) {
      found(intended);
    } else if (drawn != null && roots.generation() >= drawn.candidate.root.generation()) {
      conclude(drawn, root);
    } else if (root != null && master.root() == null) {
      run(master.open(root, keepers.nodes()), this::goOnFrom);
    } else if (intended != null && !intended.equals(roots.custody())) {
      LOG.info("The keepers are now {}", intended.keepers());
      run(term.propose(new Command.ChangeCustody(roots.generation() + 1, intended)), _ -> {});
    } else if (drawn != null) {
      if (keepers.haveStored(drawn.candidate)) {
        run(term.propose(new Command.CommitRoot(drawn.candidate.root)), _ -> {});
      }
    } else if (root == null || changeIsDue(roots, root)) {
      draw(roots, master.root());
    }
  }

  void wipe() {
    if (drawn != null) {
      drawn.top.wipe();
    }
  }

  private void goOnFrom(Root opened) {
    if (master.committedRoot() == null) {
      LOG.warn("The last root can't be opened, so root {} takes its place", opened.generation());
      punctures.restartFrom(opened.puncturedThrough());
    }
    keepers.poll();
  }

  private void found(@Nullable Custody custody) {
    if (custody != null) {
      KeeperSetup setup = term.setup();
      String id = term.env().entropy().hex(16);
      run(term.propose(new Command.Found(id, setup.cluster(), setup.shards(), custody)), _ -> {});
    }
  }

  private boolean changeIsDue(Roots roots, Root root) {
    return work != null
        || punctures.waiting()
        || root.generation() < roots.generation()
        || !term.state().cutsAfter(root.cuts()).isEmpty()
        || term.nanos() - changeAtNanos >= 0;
  }

  private void draw(Roots roots, @Nullable Root root) {
    if (work == null) {
      int done = root == null ? 0 : root.cuts();
      List<LedgerState.Cut> cuts = term.state().cutsAfter(done);
      work = new Work(punctures.take(), cuts, done + cuts.size());
    }
    Work next = work;
    Entropy entropy = term.env().entropy();
    CompletableFuture<Drawn> drawing =
        root != null
            ? master.use(keyring -> draw(keyring, next, roots, entropy))
            : term.env()
                .threads()
                .live()
                .submit(
                    () -> {
                      try (var keyring = Keyring.draw(entropy)) {
                        return draw(keyring, next, roots, entropy);
                      }
                    });
    run(
        drawing,
        result -> {
          drawn = result;
          keepers.offer(result.candidate);
        });
  }

  private static Drawn draw(Keyring keyring, Work work, Roots roots, Entropy entropy) {
    for (long leaf : work.batch.leaves()) {
      keyring.puncture(leaf, leaf + 1);
    }
    work.cuts.forEach(cut -> keyring.puncture(cut.from(), cut.to()));
    Keyring.Change change = keyring.seal(entropy);
    var root =
        new Root(
            roots.generation() + 1,
            change.top().id(),
            roots.custody().threshold(),
            work.batch.through(),
            work.cutCount);
    return new Drawn(new CandidateRoot(root, roots.custody(), change, entropy), change.top());
  }

  private void conclude(Drawn ended, @Nullable Root committed) {
    drawn = null;
    if (ended.candidate.root.equals(committed)) {
      ended.candidate.committed();
      master.replace(ended.candidate.root, ended.top);
      work = null;
      changeAtNanos = term.nanos() + CHANGE_EVERY.toNanos();
      keepers.poll();
    } else {
      ended.top.wipe();
      keepers.wipe();
    }
    term.changed();
  }

  private @Nullable Custody safeIntendedCustody() {
    Optional<String> objection =
        Custody.objectionTo(term.keepers().stream().map(node -> node.zone()).toList());
    objection.ifPresent(why -> term.setup().alarms().accept(Alarm.of("unsafe-keepers", why)));
    return objection.isPresent() ? null : keepers.intended();
  }

  private <T> void run(CompletableFuture<T> step, Consumer<T> success) {
    busy = true;
    term.when(
        step,
        result -> {
          busy = false;
          success.accept(result);
          term.changed();
        },
        error -> {
          if (!Refusal.of(error).retriable()) {
            LOG.error("A step of a root change failed, and will be tried again", error);
          }
          term.when(
              term.loop().sleep(RETRY_AFTER),
              _ -> {
                busy = false;
                term.changed();
              },
              _ -> {});
        });
  }
}
