package io.shredlog.transactions.coordinator;

import io.shredlog.raft.GroupId;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionNumber;
import java.util.List;
import java.util.stream.Stream;

/** One transaction, as its coordinator stores it. */
public record Transaction(
    TransactionNumber number,
    ProducerEpoch producer,
    Stage stage,
    List<GroupId> participants,
    long startedAtMillis) {
  /** How far it has got. It is decided once it is no longer open. */
  public enum Stage {
    OPEN,
    COMMITTING,
    ABORTING,
    COMMITTED,
    ABORTED
  }

  public boolean isOpen() {
    return stage == Stage.OPEN;
  }

  /** Whether every participant is known to have ended it. */
  public boolean isOver() {
    return stage == Stage.COMMITTED || stage == Stage.ABORTED;
  }

  boolean commits() {
    return stage == Stage.COMMITTING || stage == Stage.COMMITTED;
  }

  Ending ending() {
    return new Ending(number, producer, commits());
  }

  Transaction joinedBy(List<GroupId> more) {
    List<GroupId> all = Stream.concat(participants.stream(), more.stream()).distinct().toList();
    return new Transaction(number, producer, stage, all, startedAtMillis);
  }

  Transaction decided(boolean commit) {
    return new Transaction(
        number,
        producer,
        commit ? Stage.COMMITTING : Stage.ABORTING,
        participants,
        startedAtMillis);
  }

  Transaction finished() {
    return new Transaction(
        number, producer, commits() ? Stage.COMMITTED : Stage.ABORTED, List.of(), startedAtMillis);
  }
}
