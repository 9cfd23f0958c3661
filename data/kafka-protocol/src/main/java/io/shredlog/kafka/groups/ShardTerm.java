package io.shredlog.kafka.groups;

import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.groups.GroupRecords.Pending;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.kafka.groups.GroupRecords.Steps;
import io.shredlog.raft.Replica;
import io.shredlog.raft.core.Terms;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.ProducerEpoch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;

/**
 * One spell of the coordinator's rule over a shard: the rows that it starts from, and its writes.
 *
 * <p>The coordinator counts offsets in records, and applies a write before it commits. The offsets
 * here start afresh with each tenure, from the number of rows loaded, so none is ever stored. Every
 * write is tied to the tenure's term, and Raft skips no write of a term. So what commits is always
 * a prefix of what the coordinator did, and a deposed coordinator can write nothing.
 */
final class ShardTerm {
  private final Replica<Nothing> replica;
  private final long term;
  private final LongConsumer renew;
  private final BooleanSupplier mayAnswer;

  // The coordinator's threads use these, one at a time.
  private final List<Row> startingRows;
  private final List<Pending> startingPending;
  private long endOffset;
  private final Map<Integer, Ending> expected = new HashMap<>();
  private int lastToken;

  private volatile LongConsumer onCommit = _ -> {};
  private volatile boolean ended;

  ShardTerm(
      Replica<Nothing> replica,
      long term,
      List<Row> startingRows,
      List<Pending> startingPending,
      LongConsumer renew,
      BooleanSupplier mayAnswer) {
    this.mayAnswer = mayAnswer;
    this.replica = replica;
    this.term = term;
    this.startingRows = startingRows;
    this.startingPending = startingPending;
    this.endOffset = (long) startingRows.size() + startingPending.size();
    this.renew = renew;
  }

  /** Whether no other node can have taken over, so that the coordinator's memory is current. */
  boolean current() {
    return replica.hasLeaderLease() && !isOutOfOffice();
  }

  /**
   * The rows to replay. If the coordinator has written since the tenure began, they are out of
   * date: this throws, and a new tenure follows once those writes are applied.
   */
  synchronized List<Row> load() {
    if (endOffset == startingRows.size() + startingPending.size()) {
      return startingRows;
    }
    propose(List.of(), Steps.NONE, () -> renew.accept(term));
    throw new NotLeaderOrFollowerException("The shard is being reloaded.");
  }

  /** The open transactions' offsets, to replay after the rows. */
  List<Pending> pending() {
    return startingPending;
  }

  long recoveries() {
    return Terms.recoveries(term);
  }

  /** Whether it has ended, or its log may have been given up. */
  boolean isOutOfOffice() {
    return ended || !mayAnswer.getAsBoolean();
  }

  /** Succeeds if no other tenure had begun by the time of this call. */
  CompletableFuture<Void> confirm() {
    return replica
        .confirmLeadership()
        .thenRun(
            () -> {
              if (isOutOfOffice()) {
                throw Refusal.notLeader(null);
              }
            });
  }

  /** The coordinator need not know of this, so it takes no offset. */
  CompletableFuture<Nothing> open(Opening opening) {
    return propose(List.of(), new Steps(List.of(opening), List.of(), List.of()));
  }

  /** Gives a token by which the coordinator's marker can name this end. */
  synchronized int expect(Ending ending) {
    expected.put(++lastToken, ending);
    return lastToken;
  }

  /** Sets who is told the end offset of each write that commits. */
  void onCommit(LongConsumer listener) {
    onCommit = listener;
  }

  /** Starts replicating the rows, and returns the offset after them. */
  long append(List<Row> rows) {
    return append(rows, Steps.NONE);
  }

  /** The same, for a transaction's. */
  long appendPending(ProducerEpoch producer, List<Row> rows) {
    return append(
        List.of(),
        new Steps(
            List.of(), rows.stream().map(row -> new Pending(producer, row)).toList(), List.of()));
  }

  /** The same, for the end that a token stands for. */
  synchronized long appendEnd(int token) {
    return append(
        List.of(),
        new Steps(List.of(), List.of(), List.of(Objects.requireNonNull(expected.remove(token)))));
  }

  /** The same, for a record that needs no storing. */
  synchronized long appendNothing() {
    endOffset++;
    return append(List.of());
  }

  private synchronized long append(List<Row> rows, Steps steps) {
    if (ended) {
      throw new NotLeaderOrFollowerException("This node no longer leads the shard.");
    }
    endOffset += rows.size() + steps.pending().size() + steps.ended().size();
    long end = endOffset;
    propose(rows, steps, () -> onCommit.accept(end));
    return end;
  }

  /** Called on the shard's loop. No listener is told anything afterwards. */
  void end() {
    ended = true;
  }

  private CompletableFuture<Nothing> propose(List<Row> rows, Steps steps) {
    var command = new ByteArrayOutputStream();
    try {
      GroupRecords.write(rows, steps, command);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return replica.propose(term, command.toByteArray());
  }

  private void propose(List<Row> rows, Steps steps, Runnable committed) {
    // A failure needs nothing here: the replica then stops leading, which ends the tenure.
    replica
        .loop()
        .when(
            propose(rows, steps),
            _ -> {
              if (!ended) {
                committed.run();
              }
            },
            _ -> {});
  }
}
