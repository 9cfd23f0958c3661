package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.Placement;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionCalls.Fate;
import io.shredlog.transactions.TransactionNumber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that is stored of a transactional id.
 *
 * @param latest its latest transaction
 * @param lastCommitted the last one before that which was committed
 * @param commits the latest runs of those that were, oldest first. Release 0.4.0 drops them.
 * @param streamIds every stream to which it has written, so that a recovery can name it
 */
public record IdState(
    String id,
    Holder holder,
    @Nullable Transaction latest,
    @Nullable TransactionNumber lastCommitted,
    List<Run> commits,
    List<String> streamIds,
    long usedAtMillis) {
  private static final int MOST_RUNS = 16;
  private static final int MOST_NAMED = 100;

  public IdState {
    commits = Objects.requireNonNullElse(commits, List.of());
  }

  /**
   * Each transaction that the id began in a term, from one serial up to another, was committed. A
   * participant's lone survivor may be that far behind. No run spans terms, since a transaction
   * between two may have been open, and its record lost.
   */
  public record Run(long term, long from, long to) {
    boolean has(TransactionNumber number) {
      return number.term() == term && from <= number.serial() && number.serial() < to;
    }
  }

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
    return new IdState(id, holder, null, null, List.of(), List.of(), 0);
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
      return number.equals(lastCommitted) || commits.stream().anyMatch(run -> run.has(number))
          ? Fate.COMMITTED
          : Fate.UNKNOWN;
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
        commits,
        streamIds,
        usedAtMillis);
  }

  IdState with(Transaction transaction) {
    if (latest == null || !latest.commits() || latest.number().equals(transaction.number())) {
      return new IdState(id, holder, transaction, lastCommitted, commits, streamIds, usedAtMillis);
    }
    List<Run> runs = commitsWith(latest.number(), transaction.number());
    return new IdState(id, holder, transaction, latest.number(), runs, streamIds, usedAtMillis);
  }

  private List<Run> commitsWith(TransactionNumber committed, TransactionNumber next) {
    var runs = new ArrayList<>(commits);
    long term = committed.term();
    boolean followsOn =
        !runs.isEmpty() && runs.getLast().term == term && runs.getLast().to == committed.serial();
    long from = followsOn ? runs.removeLast().from : committed.serial();
    runs.add(new Run(term, from, next.term() == term ? next.serial() : committed.serial() + 1));
    return List.copyOf(runs.subList(Math.max(0, runs.size() - MOST_RUNS), runs.size()));
  }

  IdState writingTo(Stream<String> more) {
    return new IdState(
        id,
        holder,
        latest,
        lastCommitted,
        commits,
        Stream.concat(streamIds.stream(), more).distinct().toList(),
        usedAtMillis);
  }

  IdState usedAt(long millis) {
    return new IdState(id, holder, latest, lastCommitted, commits, streamIds, millis);
  }

  /** About how much memory it takes. */
  long heapBytes() {
    int names = streamIds.size() + (latest == null ? 0 : latest.participants().size());
    return 400 + 2L * id.length() + 100L * names + 40L * commits.size();
  }

  /** A sentence that names some ids, the latest first, if there are any. */
  static Stream<String> naming(String doubt, List<IdState> ids) {
    return listing(
        doubt,
        ids.stream()
            .sorted(Comparator.comparingLong(IdState::usedAtMillis).reversed())
            .map(IdState::id)
            .toList());
  }

  static Stream<String> listing(String doubt, List<String> ids) {
    String names =
        ids.stream().limit(MOST_NAMED).map(id -> "'" + id + "'").collect(Collectors.joining(", "));
    String more = ids.size() > MOST_NAMED ? ", and %d more".formatted(ids.size() - MOST_NAMED) : "";
    return ids.isEmpty() ? Stream.empty() : Stream.of(doubt + ": " + names + more + ".");
  }
}
