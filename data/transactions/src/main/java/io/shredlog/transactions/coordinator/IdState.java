package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.Placement;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionCalls.Fate;
import io.shredlog.transactions.TransactionNumber;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is stored of a transactional id.
 *
 * @param latest its latest transaction
 * @param lastCommitted the last one before that which was committed
 * @param streamIds every stream to which it has written, so that a recovery can name it
 */
public record IdState(
    String id,
    Holder holder,
    @Nullable Transaction latest,
    @Nullable TransactionNumber lastCommitted,
    List<String> streamIds,
    long usedAtMillis) {
  /**
   * The producer that has the id.
   *
   * @param previous what the same instance had before, if it may ask for this epoch again
   * @param recoveries how often the shard had been recovered. Another recovery may have lost a
   *     later holder.
   * @param aborts see {@link Opening#aborts}
   * @param sinceMillis when it asked for the id
   */
  public record Holder(
      ProducerEpoch producer,
      @Nullable ProducerEpoch previous,
      int timeoutMillis,
      long recoveries,
      int aborts,
      long sinceMillis) {
    Holder afterAbort() {
      return new Holder(producer, previous, timeoutMillis, recoveries, aborts + 1, sinceMillis);
    }
  }

  /** What stands for a participant among the streams. All the consumer groups count as one. */
  static String streamOf(Placement participant) {
    return Objects.requireNonNullElse(participant.streamId(), "");
  }

  static IdState of(String id, Holder holder) {
    return new IdState(id, holder, null, null, List.of(), 0);
  }

  /** Its latest transaction, if that is open. */
  @Nullable Transaction open() {
    return latest != null && latest.isOpen() ? latest : null;
  }

  /** Its latest transaction, unless that is over. */
  @Nullable Transaction unfinished() {
    return latest == null || latest.isOver() ? null : latest;
  }

  @Nullable TransactionNumber unfinishedNumber() {
    Transaction unfinished = unfinished();
    return unfinished == null ? null : unfinished.number();
  }

  /** Its latest transaction, if it is that producer's. */
  public @Nullable Transaction latestOf(ProducerEpoch producer) {
    return latest != null && latest.producer().equals(producer) ? latest : null;
  }

  boolean isOpenOn(GroupId participant) {
    Transaction open = open();
    return open != null && open.participants().contains(participant);
  }

  boolean isCommitting() {
    return latest != null && latest.stage() == Transaction.Stage.COMMITTING;
  }

  Fate fateOf(TransactionNumber number) {
    if (latest == null || !latest.number().equals(number)) {
      return number.equals(lastCommitted) ? Fate.COMMITTED : Fate.UNKNOWN;
    }
    return latest.isOpen() ? Fate.UNDECIDED : latest.commits() ? Fate.COMMITTED : Fate.ABORTED;
  }

  /** With another holder, which aborts what is open. */
  IdState heldBy(Holder next) {
    Transaction open = open();
    return new IdState(
        id,
        next,
        open == null ? latest : open.decided(false),
        lastCommitted,
        streamIds,
        usedAtMillis);
  }

  IdState with(Transaction transaction) {
    TransactionNumber committed =
        latest != null && latest.commits() && !latest.number().equals(transaction.number())
            ? latest.number()
            : lastCommitted;
    return new IdState(id, holder, transaction, committed, streamIds, usedAtMillis);
  }

  IdState writingTo(Stream<String> more) {
    return new IdState(
        id,
        holder,
        latest,
        lastCommitted,
        Stream.concat(streamIds.stream(), more).distinct().toList(),
        usedAtMillis);
  }

  IdState usedAt(long millis) {
    return new IdState(id, holder, latest, lastCommitted, streamIds, millis);
  }

  /** About how much memory it takes. */
  long heapBytes() {
    int names = streamIds.size() + (latest == null ? 0 : latest.participants().size());
    return 400 + 2L * id.length() + 100L * names;
  }
}
