package io.shredlog.keeper.leader;

import io.shredlog.env.Refusal;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.keeper.ledger.Ownership;
import io.shredlog.raft.Replica;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Records how far key shards have got, on the replica's loop. No new person's key is handed out
 * before that, so it has its own copy of the {@link Ownership}, and never waits for the ledger's
 * loop.
 */
final class ExtentRecorder {
  private final Ownership ownership;

  /** By shard, the furthest record that the ledger's own state has yet to be given. */
  private final Map<Integer, Command> unpassed = new TreeMap<>();

  ExtentRecorder(LedgerState state) {
    ownership = state.copyOfOwnership();
  }

  /** Commits a record, on the leader. */
  CompletableFuture<Outcome> record(
      Replica<CompletableFuture<Outcome>> replica,
      RecordPace pace,
      String cluster,
      Command.Witness witness,
      long nowMillis) {
    if (!replica.status().leading()) {
      throw Refusal.notLeader(replica.status().leader());
    }
    LedgerRpcHandler.requireShard(
        LedgerRpcHandler.admit(ownership.registry(), cluster), witness.shard());
    // A restarted shard asks this before it hands out any key, so it must need no room on disk.
    if (ownership.alreadyRecorded(cluster, witness).isPresent()) {
      return replica
          .confirmLeadership()
          .thenApply(
              _ ->
                  ownership
                      .alreadyRecorded(cluster, witness)
                      .orElseThrow(LedgerCalls::notTheOwner));
    }
    byte[] command = Command.FORMAT.encode(new Command.Asked(cluster, nowMillis, witness));
    return pace.inTurn(() -> replica.propose(command)).thenCompose(applied -> applied);
  }

  /** Takes each committed command that may concern it, and gives the outcome of a record. */
  Optional<Outcome> follow(Command command) {
    if (command instanceof Command.Found found) {
      ownership.found(found);
    } else if (command instanceof Command.Asked(String cluster, _, Command.OfOwnership request)) {
      Outcome outcome = ownership.ask(cluster, request);
      if (request instanceof Command.Witness(int shard, ShardExtent extent)) {
        if (extent.equals(outcome.extent())) {
          unpassed.put(shard, command);
        }
        return Optional.of(outcome);
      }
    }
    return Optional.empty();
  }

  /** Commands that have the effect of all the records since the last call. */
  List<Command> takeRecords() {
    List<Command> records = List.copyOf(unpassed.values());
    unpassed.clear();
    return records;
  }
}
