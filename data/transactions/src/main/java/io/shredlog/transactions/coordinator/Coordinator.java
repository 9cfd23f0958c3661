package io.shredlog.transactions.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.recovery.GivenUpLogs;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.raft.core.Terms;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionCalls.Fate;
import io.shredlog.transactions.TransactionNumber;
import io.shredlog.transactions.Turns;
import io.shredlog.transactions.coordinator.IdState.Holder;
import io.shredlog.transactions.coordinator.Transactions.Claim;
import io.shredlog.transactions.coordinator.Transactions.Granted;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one shard's transactions during one term of leadership, on the replica's loop.
 *
 * <p>An id's steps take turns, so each decides on committed state. No answer is final until a write
 * has been committed or the leadership confirmed, since a deposed leader's state may be old.
 */
final class Coordinator {
  private static final Duration TICK = Duration.ofMillis(500);

  /** How long a producer's request waits for the participants. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Partitions take a much higher epoch for an earlier one, so the producer id changes here. */
  private static final short LAST_EPOCH = 30_000;

  private static final int FORGOTTEN_AT_ONCE = 1000;

  /** What the coordinators of a node share. */
  record Host(NodeContext node, BooleanSupplier leased, TransactionLimits limits) {}

  private final Host host;
  private final int shard;
  private final IdTable table;
  private final Replica<Nothing> replica;
  private final long term;
  private final Loop loop;
  private final Courier courier;
  private final Turns<String> turns;
  private final CommitPause pause;
  private final Timer ticks;
  private final Challenges challenges = new Challenges();

  /** By number, since an id's next transaction is here while the table still shows its last. */
  private final Map<TransactionNumber, Underway> underway = new LinkedHashMap<>();

  private long serial;
  private CompletableFuture<?> reporting = Futures.done();

  Coordinator(Host host, int shard, IdTable table, Replica<Nothing> replica, long term) {
    this.shard = shard;
    this.host = host;
    this.table = table;
    this.replica = replica;
    this.term = term;
    loop = replica.loop();
    courier = new Courier(host.node);
    turns = new Turns<>(loop);
    pause = new CommitPause(host.node.env().clock(), loop);
    for (IdState state : table.all()) {
      Transaction unfinished = state.unfinished();
      if (unfinished != null) {
        underway.put(unfinished.number(), new Underway(state.id(), null));
      }
    }
    ticks = loop.every(TICK, this::tick);
  }

  void resign() {
    ticks.cancel();
  }

  /** See {@link Transactions#init}. */
  CompletableFuture<Granted> init(Claim claim, Caller caller) {
    return inTurn(
        claim.id(),
        () -> {
          IdState state = table.get(claim.id());
          ProducerEpoch had = claim.had();
          if (state != null && had != null && !holds(state, had)) {
            return had.equals(state.holder().previous()) && isSound(state.holder())
                ? grant(state)
                : confirmed(Verdict.FENCED).thenApply(Granted::refused);
          }
          if (!challenges.admits(claim.id(), caller, claim)) {
            return confirmed(Verdict.ASK_AGAIN).thenApply(Granted::refused);
          }
          if (state == null) {
            return table.heapBytes() >= host.limits.idBytes()
                ? overLimit(
                        "transactional ids",
                        "Ids expire after seven idle days. Use fewer, or raise memory_mb.")
                    .thenApply(Granted::refused)
                : grant(IdState.of(claim.id(), holderFor(claim, newProducer(claim.marks()))));
          }
          // The replicas that a recovery lost may have granted any later epoch.
          ProducerEpoch next =
              isSound(state.holder())
                  ? after(state.holder().producer(), claim.marks())
                  : newProducer(claim.marks());
          return grant(state.heldBy(holderFor(claim, next)));
        });
  }

  private CompletableFuture<Granted> grant(IdState state) {
    return write(state)
        .thenCompose(_ -> awaitEnd(state))
        .thenApply(
            ended ->
                ended
                    ? new Granted(Verdict.OK, state.holder().producer())
                    : Granted.refused(Verdict.BUSY));
  }

  private Holder holderFor(Claim claim, ProducerEpoch producer) {
    return new Holder(
        producer,
        claim.had(),
        claim.timeoutMillis(),
        Terms.recoveries(term),
        0,
        host.node.time().bestGuess());
  }

  private ProducerEpoch after(ProducerEpoch last, long marks) {
    return last.epoch() < LAST_EPOCH && (last.id() & Claim.MARKS) == marks
        ? new ProducerEpoch(last.id(), (short) (last.epoch() + 1))
        : newProducer(marks);
  }

  private ProducerEpoch newProducer(long marks) {
    return new ProducerEpoch(
        marks | (host.node.env().entropy().nextLong() & ~Claim.MARKS), (short) 0);
  }

  private boolean holds(IdState state, ProducerEpoch producer) {
    return state.holder().producer().equals(producer) && isSound(state.holder());
  }

  /** A recovery may have lost part of what the holder has done, so it must start afresh. */
  private boolean isSound(Holder holder) {
    return holder.recoveries() == Terms.recoveries(term);
  }

  /** See {@link Transactions#add}. */
  CompletableFuture<Verdict> add(
      String id, ProducerEpoch producer, List<Placement> participants, Caller caller) {
    return inTurn(
        id,
        () -> {
          IdState state = table.get(id);
          if (state == null || !holds(state, producer)) {
            return confirmed(state == null ? Verdict.UNKNOWN_ID : Verdict.FENCED);
          }
          List<GroupId> groups = participants.stream().map(Placement::group).toList();
          // One that joined now would be taken for torn.
          if (missedRecoveryOfAny(host.node.metadata().image(), groups)
              || !challenges.admits(id, caller, groups)) {
            return confirmed(Verdict.ASK_AGAIN);
          }
          Transaction open = state.open();
          return open != null
              ? join(state, open, participants, caller)
              : awaitEnd(state)
                  .thenCompose(
                      ended ->
                          ended ? begin(state, participants, caller) : confirmed(Verdict.BUSY));
        });
  }

  private CompletableFuture<Verdict> begin(
      IdState state, List<Placement> participants, Caller caller) {
    if (participants.size() > TransactionLimits.MOST_PARTICIPANTS) {
      return tooManyParticipants();
    }
    if (isFull()) {
      return overLimit("open transactions", "See `shredlog transaction list`.");
    }
    ProducerEpoch producer = state.holder().producer();
    var number = new TransactionNumber(term, ++serial);
    underway.put(number, new Underway(state.id(), caller));
    return join(
        state,
        new Transaction(
            number, producer, Transaction.Stage.OPEN, List.of(), host.node.time().bestGuess()),
        participants,
        caller);
  }

  /** One that has ended is listed until the next tick, and takes no place. */
  private boolean isFull() {
    int most = host.limits.mostOpen();
    return underway.size() >= most
        && underway.values().stream().filter(one -> !one.hasEnded()).count() >= most;
  }

  /**
   * The participants open it while the shard commits them. If only they succeed, the producer is
   * not told to write there, and they later ask what became of it.
   */
  private CompletableFuture<Verdict> join(
      IdState state, Transaction open, List<Placement> participants, Caller caller) {
    List<GroupId> groups = participants.stream().map(Placement::group).toList();
    Transaction joined = open.joinedBy(groups);
    if (joined.participants().size() > TransactionLimits.MOST_PARTICIPANTS) {
      return tooManyParticipants();
    }
    CompletableFuture<?> written =
        write(state.with(joined).writingTo(participants.stream().map(IdState::streamOf)));
    // Vetting finds a batch that outlived its abort, and a challenge would count as a retry.
    boolean vetted = caller.vetted() && participants.getFirst().streamId() != null;
    int aborts = vetted ? 0 : state.holder().aborts();
    CompletableFuture<Boolean> opened =
        patiently(
            courier.open(groups, new Opening(state.id(), open.number(), open.producer(), aborts)));
    return written.thenCombine(opened, (_, all) -> all ? Verdict.OK : Verdict.BUSY);
  }

  /** See {@link Transactions#end}. */
  CompletableFuture<Verdict> end(String id, ProducerEpoch producer, boolean commit, Caller caller) {
    return inTurn(
        id,
        () -> {
          IdState state = table.get(id);
          if (state == null) {
            return confirmed(Verdict.UNKNOWN_ID);
          }
          Transaction latest = state.latestOf(producer);
          if (!holds(state, producer)) {
            // After a recovery, this may be the commit of a later transaction, which was lost.
            if (commit
                && latest != null
                && latest.commits()
                && Terms.recoveries(latest.number().term()) == Terms.recoveries(term)) {
              return confirmed(state).thenCompose(_ -> acknowledge(state, true));
            }
            boolean abortedForIt =
                !commit
                    && producer.equals(state.holder().previous())
                    && latest != null
                    && !latest.commits();
            return confirmed(abortedForIt ? Verdict.OK : Verdict.FENCED);
          }
          // Even an abort of nothing makes its connection current, and so shuts out earlier adds.
          if (!challenges.admits(id, caller, commit)) {
            return confirmed(Verdict.ASK_AGAIN);
          }
          if (latest == null || !latest.isOpen()) {
            boolean repeated = commit == (latest != null && latest.commits());
            return repeated
                ? confirmed(state).thenCompose(_ -> acknowledge(state, commit))
                : confirmed(Verdict.WRONG_STATE);
          }

          return commit
              ? commit(state, latest)
              : decide(state.heldBy(state.holder().afterAbort()), false);
        });
  }

  private CompletableFuture<Verdict> commit(IdState state, Transaction open) {
    return host.node
        .metadata()
        .recent()
        .thenComposeAsync(
            rows -> {
              if (isTorn(rows, open)) {
                return fence(state).thenApply(_ -> Verdict.FENCED);
              } else if (pause.holds()) {
                return pause.over().thenCompose(_ -> commit(state, open));
              }
              return host.leased.getAsBoolean()
                  ? decide(state.with(open.decided(true)), true)
                  : confirmed(Verdict.ASK_AGAIN);
            },
            loop);
  }

  /** Whether a participant was recovered while it was open, out of this shard's reach. */
  private boolean isTorn(Rows rows, @Nullable Transaction open) {
    return open != null && missedRecoveryOfAny(rows, open.participants());
  }

  private boolean missedRecoveryOfAny(Rows rows, List<GroupId> groups) {
    return MissedRecovery.of(rows, shard).stream()
        .anyMatch(missed -> groups.contains(missed.recovered().group()));
  }

  private CompletableFuture<Verdict> decide(IdState decided, boolean commit) {
    return write(decided).thenCompose(_ -> acknowledge(decided, commit));
  }

  /** Once the lease has lapsed another cluster may have taken over, and it lacks this commit. */
  private CompletableFuture<Verdict> acknowledge(IdState decided, boolean commit) {
    boolean vouched = !commit || host.leased.getAsBoolean();
    return awaitEnd(decided).thenApply(_ -> vouched ? Verdict.OK : Verdict.ASK_AGAIN);
  }

  /** Aborts an id's open transaction, and fences its producer. Gives whether one was open. */
  CompletableFuture<Boolean> abort(String id, TransactionNumber number) {
    return inTurn(
        id,
        () -> {
          IdState state = table.get(id);
          Fate fate = state == null ? Fate.UNKNOWN : state.fateOf(number);
          return state != null && fate == Fate.UNDECIDED
              ? fence(state).thenApply(_ -> true)
              : confirmed(fate == Fate.ABORTED);
        });
  }

  /** See {@link Transactions#vet}. */
  CompletableFuture<Verdict> vet(
      String id, ProducerEpoch producer, Caller caller, boolean allAdded) {
    return inTurn(
        id,
        () -> {
          IdState state = table.get(id);
          Transaction open = state != null && holds(state, producer) ? state.open() : null;
          if (state == null || open == null) {
            return completedFuture(Verdict.OK);
          }
          // Otherwise it may have meant to write to a partition that isn't among these.
          return allAdded && underwayOf(open).wasBegunBy(caller)
              ? SkippedSends.ruledOut(host.node, state.holder(), open)
                  .thenComposeAsync(
                      whole -> whole ? completedFuture(Verdict.OK) : fence(state), loop)
              : fence(state);
        });
  }

  /** The producer may go on by asking for a new epoch, unless another has taken the id by then. */
  private CompletableFuture<Verdict> fence(IdState state) {
    Holder holder = state.holder();
    ProducerEpoch last = holder.producer();
    return decide(
        state.heldBy(
            new Holder(
                after(last, last.id() & Claim.MARKS),
                last,
                holder.timeoutMillis(),
                holder.recoveries(),
                0,
                holder.sinceMillis())),
        false);
  }

  /** It takes no turn, since the id's present step may be waiting for the one who asks. */
  CompletableFuture<Fate> fateOf(Opening opening) {
    return read(
        ids -> {
          IdState state = ids.get(opening.id());
          Fate stored = state == null ? Fate.UNKNOWN : state.fateOf(opening.number());
          return stored == Fate.UNKNOWN && underway.containsKey(opening.number())
              ? Fate.UNDECIDED
              : stored;
        });
  }

  /** Some ids' states. A transaction shows as over as soon as it is, before that is stored. */
  CompletableFuture<List<IdState>> describe(Function<IdTable, Stream<IdState>> choose) {
    return read(
        ids ->
            choose
                .apply(ids)
                .map(
                    state -> {
                      Transaction latest = state.unfinished();
                      return latest != null && underwayOf(latest).hasEnded()
                          ? state.with(latest.finished())
                          : state;
                    })
                .toList());
  }

  /** Looks at the ids, once they hold every step that has been answered. */
  private <T> CompletableFuture<T> read(Function<IdTable, T> reader) {
    return loop.compose(() -> confirmed(table).thenApply(reader));
  }

  /** Holds commits back, and succeeds once every earlier one has reached all its participants. */
  CompletableFuture<?> pauseCommits(long token) {
    return loop.compose(
        () -> {
          pause.begin(token);
          CompletableFuture<?> ended =
              propose(new IdTable.Change(List.of(), List.of()))
                  .thenCompose(
                      _ ->
                          CompletableFuture.allOf(
                              underway.values().stream()
                                  .flatMap(one -> Stream.ofNullable(table.get(one.id)))
                                  .filter(IdState::isCommitting)
                                  .map(this::tellEnd)
                                  .toArray(CompletableFuture[]::new)));
          // The caller of a pause that fails or takes too long never learns its token.
          return loop.within(PATIENCE, ended, "A transaction is still being committed. Try again.")
              .whenCompleteAsync(
                  (_, error) -> {
                    if (error != null) {
                      pause.end(token);
                    }
                  },
                  loop);
        });
  }

  /** Gives whether no commit has been decided since that pause began. */
  CompletableFuture<Boolean> resumeCommits(long token) {
    return loop.compose(() -> confirmed(pause.end(token)));
  }

  private void tick() {
    boolean leased = host.leased.getAsBoolean();
    underway.forEach(
        (number, transaction) -> {
          transaction.openMillis += leased ? TICK.toMillis() : 0;
          if (!turns.isBusy(transaction.id)) {
            inTurn(transaction.id, () -> tend(transaction.id, number));
          }
        });
    host.node
        .time()
        .known()
        .ifPresent(now -> forgetIdleSince(now - host.limits.idleFor().toMillis()));
    reportMissedRecoveries();
  }

  private void reportMissedRecoveries() {
    Rows rows = host.node.metadata().image();
    List<MissedRecovery> missed = MissedRecovery.of(rows, shard);
    if (!missed.isEmpty()
        && reporting.isDone()
        && table.all().stream().noneMatch(state -> isTorn(rows, state.open()))) {
      reporting =
          read(ids -> MissedRecovery.report(host.node, missed, ids.all()))
              .thenCompose(done -> done);
      host.node.alarms().watch("name the transactions that a recovery may have torn", reporting);
    }
  }

  private CompletableFuture<?> tendDecided(IdState state, Transaction decided) {
    if (!underwayOf(decided).hasEnded()) {
      host.node.alarms().watch("end the transactions of " + replica.id(), tellEnd(state));
      return Futures.done();
    }
    return write(state.with(decided.finished()));
  }

  private CompletableFuture<Void> tend(String id, TransactionNumber number) {
    IdState state = table.get(id);
    Transaction latest = state == null ? null : state.unfinished();
    if (state == null || latest == null || !latest.number().equals(number)) {
      // It is over, or its beginning was never stored.
      underway.remove(number);
      return Futures.done();
    }
    if (!latest.isOpen()) {
      return tendDecided(state, latest).thenAccept(_ -> {});
    }
    // The first tick may have come just after it began.
    boolean late =
        underwayOf(latest).openMillis - TICK.toMillis() >= state.holder().timeoutMillis();
    return late || !isSound(state.holder()) || isTorn(host.node.metadata().image(), latest)
        ? fence(state).thenAccept(_ -> {})
        : Futures.done();
  }

  private void forgetIdleSince(long millis) {
    table.all().stream()
        .takeWhile(state -> state.usedAtMillis() < millis)
        .filter(state -> state.unfinished() == null && !turns.isBusy(state.id()))
        .limit(FORGOTTEN_AT_ONCE)
        .forEach(
            idle ->
                inTurn(
                    idle.id(),
                    () ->
                        idle.equals(table.get(idle.id()))
                            ? propose(new IdTable.Change(List.of(), List.of(idle.id())))
                            : completedFuture(Nothing.NOTHING)));
  }

  private Underway underwayOf(Transaction unfinished) {
    return Objects.requireNonNull(underway.get(unfinished.number()));
  }

  private CompletableFuture<?> tellEnd(IdState state) {
    Transaction latest = state.unfinished();
    return latest == null || latest.isOpen()
        ? Futures.done()
        : underwayOf(latest).end(courier, latest);
  }

  /** Whether the participants have, or soon have, ended the id's decided transaction. */
  private CompletableFuture<Boolean> awaitEnd(IdState state) {
    return patiently(tellEnd(state));
  }

  private CompletableFuture<Boolean> patiently(CompletableFuture<?> calls) {
    return calls.state() == Future.State.SUCCESS
        ? completedFuture(true)
        : loop.within(PATIENCE, calls, "").handleAsync((_, error) -> error == null, loop);
  }

  private CompletableFuture<Void> write(IdState state) {
    IdState before = table.get(state.id());
    TransactionNumber last = before == null ? null : before.unfinishedNumber();
    return propose(
            new IdTable.Change(List.of(state.usedAt(host.node.time().bestGuess())), List.of()))
        .thenRun(
            () -> {
              if (last != null && !last.equals(state.unfinishedNumber())) {
                underway.remove(last);
              }
            });
  }

  private CompletableFuture<Nothing> propose(IdTable.Change change) {
    return replica.propose(term, IdTable.FORMAT.encode(change));
  }

  /** The replica may by now lead in a later term, with another coordinator. */
  private <T> CompletableFuture<T> confirmed(T answer) {
    return replica
        .confirmLeadership()
        .thenApplyAsync(
            _ -> {
              requireInOffice();
              return answer;
            },
            loop);
  }

  private <T> CompletableFuture<T> inTurn(String id, Supplier<CompletableFuture<T>> step) {
    return turns.take(
        id,
        () -> {
          requireInOffice();
          return step.get();
        });
  }

  /** Whether it still leads, and on a log that has not been given up. Any thread may ask. */
  boolean isInOffice() {
    return equals(table.coordinator()) && GivenUpLogs.mayAnswer(host.node.metadata(), replica);
  }

  private void requireInOffice() {
    if (!isInOffice()) {
      throw Refusal.notLeader(null);
    }
  }

  private CompletableFuture<Verdict> tooManyParticipants() {
    return overLimit(
        "partitions in one transaction",
        "It may have " + TransactionLimits.MOST_PARTICIPANTS + ".");
  }

  private CompletableFuture<Verdict> overLimit(String what, String advice) {
    String message =
        "A producer was refused, since there are too many %s. %s".formatted(what, advice);
    host.node
        .alarms()
        .raise(Alarm.of("transactions-refused", message).about(what), Duration.ofMinutes(5));
    return confirmed(Verdict.OVER_LIMIT);
  }
}
