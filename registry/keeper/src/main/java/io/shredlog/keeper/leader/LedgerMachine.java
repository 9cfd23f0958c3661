package io.shredlog.keeper.leader;

import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Replica;
import io.shredlog.raft.StateMachine;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Joins the ledger to its Raft replica, and to the network while that replica leads. */
public final class LedgerMachine implements StateMachine<Outcome> {
  private static final Duration WEIGH_EVERY = Duration.ofSeconds(2);

  private static final int LARGEST_ABOUT_SHARDS = 256 << 10;

  private record Decoded(long index, Command command) {}

  private final KeeperSetup setup;
  private final LeaseSuccession succession = new LeaseSuccession();
  private volatile @Nullable Replica<Outcome> replica;
  private LedgerState state = new LedgerState();
  private @Nullable LedgerRpcHandler leading;
  private @Nullable Decoded next;
  private long appliedIndex;
  private long lastEpochChange;

  public LedgerMachine(KeeperSetup setup) {
    this.setup = setup;
  }

  /** Starts answering. Until the replica is open and leads, every call is refused retriably. */
  public void serve() {
    serve(LedgerCalls.IDENTITY, LedgerRpcHandler::identity);
    serve(LedgerCalls.RENEW, LedgerRpcHandler::renew);
    serve(LedgerCalls.ERASURE_ENTRIES, LedgerRpcHandler::erasureEntries);
    serve(LedgerCalls.FEED, LedgerRpcHandler::feed);
    serve(LedgerCalls.KEYRING, LedgerRpcHandler::keyring);
    serve(LedgerCalls.SECRET, LedgerRpcHandler::secret);
    serve(LedgerCalls.NOTES, LedgerRpcHandler::notes);
    serve(LedgerCalls.SUBMIT, LedgerRpcHandler::submit);
    serve(LedgerQueries.PROGRESS, LedgerRpcHandler::progress);
    serve(LedgerQueries.FIND, LedgerRpcHandler::find);
    serve(LedgerQueries.STORIES, LedgerRpcHandler::stories);

    serve(LedgerQueries.HELD, LedgerRpcHandler::held);
    serve(LedgerQueries.HOLD_SUMMARY, LedgerRpcHandler::holdSummary);
    serve(LedgerQueries.ASKERS, LedgerRpcHandler::askers);
    serve(LedgerQueries.VERSION, LedgerRpcHandler::version);
    serve(LedgerQueries.REFERENCE, LedgerRpcHandler::reference);
    serve(LedgerQueries.REPEATS, LedgerRpcHandler::repeats);
    serve(LedgerQueries.SECRETS, LedgerRpcHandler::secrets);
    serve(LedgerQueries.STATUS, LedgerRpcHandler::status);
    setup
        .env()
        .rpc()
        .serve(
            LeaseSuccession.ASK, (_, term) -> replica().loop().submit(() -> succession.of(term)));
  }

  /** On the leader: whether the master key no longer depends on these keepers in any way. */
  public CompletableFuture<Boolean> canDoWithout(List<NodeId> leaving) {
    return replica()
        .loop()
        .submit(() -> leading != null && leading.leadership.canDoWithout(leaving));
  }

  /** The open replica, or a retriable refusal. */
  public Replica<Outcome> replica() {
    Replica<Outcome> open = replica;
    if (open == null) {
      throw Refusal.unavailable("This keeper is still starting. Try again.");
    }
    return open;
  }

  @Override
  public void attach(Replica<Outcome> opened) {
    replica = opened;
    state = new LedgerState();
    next = null;
    appliedIndex = 0;
    lastEpochChange = 0;
    var room = new LedgerCapacity(setup.memoryBytes());
    opened
        .loop()
        .every(WEIGH_EVERY, () -> room.warning(state.erasures()).ifPresent(setup.alarms()));
  }

  @Override
  public boolean prepare(Entry command) {
    return state.prepare(decoded(command));
  }

  /**
   * No new person's key is handed out until their shard's extent is recorded, so that must not wait
   * for a list. Only a takeover or a recovery has anything to do with extents.
   */
  @Override
  public Optional<Outcome> overtake(Entry entry) {
    if (entry.payload().length > LARGEST_ABOUT_SHARDS
        || !(decode(entry) instanceof Command.Asked asked)) {
      return Optional.empty();
    }
    if (asked.request() instanceof Command.TakeOver
        || asked.request() instanceof Command.RecoverShards) {
      lastEpochChange = entry.index();
    }
    return asked.request() instanceof Command.Witness && appliedIndex >= lastEpochChange
        ? Optional.of(state.apply(asked))
        : Optional.empty();
  }

  private static Command decode(Entry entry) {
    return Command.FORMAT.decode("A ledger entry", entry.payload());
  }

  private Command decoded(Entry entry) {
    if (next == null || next.index != entry.index()) {
      next = new Decoded(entry.index(), decode(entry));
    }
    return next.command;
  }

  @Override
  public Outcome apply(Entry command) {
    Outcome outcome = state.apply(decoded(command));
    next = null;
    appliedIndex = command.index();
    if (leading != null) {
      leading.leadership.term.changed();
    }
    return outcome;
  }

  @Override
  public Snapshot snapshot() {
    return state.freeze()::writeTo;
  }

  @Override
  public Runnable restore(long index, InputStream in) throws IOException {
    LedgerState restored = LedgerState.read(new BufferedInputStream(in), state);
    return () -> state = restored;
  }

  @Override
  public void becameLeader(long term) {
    leading = new LedgerRpcHandler(new KeyDestruction(setup, replica(), term, state));
    leading.leadership.start();
    succession.inherit(leading.leadership);
  }

  @Override
  public void becameFollower() {
    if (leading != null) {
      leading.leadership.end();
      succession.ended(leading.leadership);
      leading = null;
    }
  }

  private <Q, R> void serve(
      Method<Q, R> method, BiFunction<LedgerRpcHandler, Q, CompletableFuture<R>> handler) {
    setup
        .env()
        .rpc()
        .serve(
            method,
            (_, request) -> replica().loop().compose(() -> handler.apply(leader(), request)));
  }

  private LedgerRpcHandler leader() {
    if (leading == null) {
      throw Refusal.notLeader(replica().status().leader());
    }
    return leading;
  }
}
