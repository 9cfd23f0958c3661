package io.shredlog.partitions.replica;

import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.ProducerView;
import io.shredlog.partitions.producers.ProducerWindow;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.core.Terms;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.Participant;
import io.shredlog.transactions.ProducerEpoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's part in transactions. */
public final class PartitionParticipant implements Participant {
  private static final Result CHANGING =
      Result.failed(Outcome.TRY_AGAIN, "The producer's transaction is being opened or ended.");
  private static final Result NOT_OPEN =
      Result.failed(
          Outcome.OLD_PRODUCER_EPOCH,
          "The producer has no transaction open on this partition. It may have timed out, or been fenced.");

  /**
   * The stream may only have been made again, and librdkafka takes the other error for a fence.
   * Java would retry this one. The abort reaches the coordinator, which knows.
   */
  private static final Result NEVER_OPENED =
      Result.failed(
          Outcome.NEW_EPOCH_NEEDED,
          "The producer has no transaction open on this partition. Abort it, and with kafkajs make a new producer.");

  private static final Result OUTSIDE =
      Result.failed(
          Outcome.INVALID_RECORD,
          "The producer has a transaction open here, and this batch is not part of it.");
  private static final Result REUSED =
      Result.failed(
          Outcome.NEW_EPOCH_NEEDED,
          "An earlier transaction has used this sequence. Abort this one, and with kafkajs make a new producer.");

  private final Replicas host;
  private final LocalPartition partition;
  private final PartitionMachine machine;
  private final Retries retries = new Retries();

  /**
   * The producer of each opening or end that is proposed, and not yet applied. It belongs to the
   * loop.
   */
  private final List<Long> changing = new ArrayList<>();

  PartitionParticipant(Replicas host, LocalPartition partition, PartitionMachine machine) {
    this.host = host;
    this.partition = partition;
    this.machine = machine;
  }

  /** A node's partitions. */
  public record Among(Replicas replicas) implements Directory {
    @Override
    public Optional<Participant> find(GroupId group) {
      return Optional.ofNullable(replicas.find(group)).map(LocalPartition::participant);
    }

    @Override
    public Stream<String> recentIds() {
      return replicas.all().stream()
          .flatMap(one -> one.participant().machine.transactions().recent.all().stream());
    }

    @Override
    public List<Participant> led() {
      return replicas.all().stream()
          .filter(LocalPartition::leads)
          .<Participant>map(LocalPartition::participant)
          .toList();
    }
  }

  @Override
  public CompletableFuture<Opening> open(Opening opening) {
    long producerId = opening.producer().id();
    return change(
        producerId,
        new StateChange.Open(opening),
        () -> Objects.requireNonNullElse(openingOf(producerId), opening));
  }

  @Override
  public CompletableFuture<Void> end(Ending ending) {
    return change(ending.producer().id(), new StateChange.End(ending), () -> ending)
        .thenRun(host.onEvents);
  }

  private <T> CompletableFuture<T> change(
      Long producerId, StateChange change, Supplier<T> outcome) {
    return partition
        .replica()
        .loop()
        .compose(
            () -> {
              CompletableFuture<?> applied = partition.sequencer().propose(change);
              changing.add(producerId);
              return applied
                  .whenComplete((_, _) -> changing.remove(producerId))
                  .thenApply(_ -> outcome.get());
            });
  }

  /** Notes a batch for {@link #vouchesFor}, whatever becomes of it. Call it once, on the loop. */
  public void arrived(Sequence sequence, long connection) {
    Opening opening = openingOf(sequence.producerId());
    if (opening != null && opening.producer().epoch() == sequence.epoch()) {
      retries.note(opening, connection, sequence.first());
    }
  }

  @Override
  public CompletableFuture<Boolean> vouchesFor(ProducerEpoch producer, Duration age) {
    return partition
        .replica()
        .confirmLeadership()
        .thenApplyAsync(
            _ -> {
              OpenTransactions.Open open = machine.transactions().of(producer.id());
              return partition.sequencer().isOnlyLeaderWithin(age)
                  && open != null
                  && open.firstOffset() != null
                  && retries.areRuledOut(open.opening());
            },
            partition.replica().loop());
  }

  /** A producer's open transaction. */
  public @Nullable Opening openingOf(long producerId) {
    OpenTransactions.Open open = machine.transactions().of(producerId);
    return open == null ? null : open.opening();
  }

  /**
   * Why a batch may be neither written nor acknowledged as a repeat, if so. Call it on the
   * replica's loop, and act on it in the same task.
   *
   * @param transactionalId the one under which it was sent, if any
   */
  public @Nullable Result refusal(
      @Nullable String transactionalId, Sequence sequence, boolean fromJava) {
    OpenTransactions.Open open = machine.transactions().of(sequence.producerId());
    if (!changing.isEmpty() && changing.contains(sequence.producerId())) {
      return CHANGING;
    }
    if (open == null && transactionalId == null) {
      return null;
    }
    // The other refusals are final, and a successor may have opened the transaction.
    if (!partition.speaksForLog()) {
      return Result.NOT_LEADER;
    }
    if (transactionalId == null) {
      return OUTSIDE;
    }
    if (open == null
        || open.recoveries() != Terms.recoveries(partition.replica().status().term())) {
      return fromJava ? NOT_OPEN : NEVER_OPENED;
    }
    if (!open.opening().id().equals(transactionalId)
        || open.opening().producer().epoch() != sequence.epoch()) {
      return NOT_OPEN;
    }
    return isUsedBefore(open.openedAt(), sequence) ? REUSED : null;
  }

  /** After an abort, librdkafka and kafkajs give an unanswered batch's sequence to other events. */
  private boolean isUsedBefore(long offset, Sequence sequence) {
    ProducerWindow window = partition.sequencer().windowOf(sequence.producerId());
    if (window == null
        || window.epoch() != sequence.epoch()
        || window.distanceTo(sequence.first()) >= 0) {
      return false;
    }
    return Objects.requireNonNullElse(window.find(sequence), window.batches().getLast())
            .baseOffset()
        < offset;
  }

  /** The partition as it is now. */
  public CompletableFuture<LogCut> cut() {
    return partition.replica().loop().submit(() -> machine.transactions().cut(partition.state()));
  }

  /** The producers that have written lately. */
  public CompletableFuture<List<ProducerView>> producers() {
    return partition
        .replica()
        .loop()
        .submit(() -> machine.producers().all().stream().map(this::viewOf).toList());
  }

  private ProducerView viewOf(ProducerWindow window) {
    OpenTransactions.Open open = machine.transactions().of(window.producerId());
    Long openFrom = open == null ? null : open.firstOffset();
    ProducerWindow.Written last = window.batches().getLast();
    return new ProducerView(
        window.producerId(),
        window.epoch(),
        (last.firstSequence() + last.count() - 1) & Integer.MAX_VALUE,
        window.latestTimestamp() == 0 ? -1 : window.latestTimestamp(),
        Objects.requireNonNullElse(openFrom, -1L));
  }

  @Override
  public List<Held> held() {
    return machine.transactions().all().stream()
        .map(open -> new Held(open.opening(), open.firstOffset() != null))
        .toList();
  }

  @Override
  public String name() {
    return "partition %d of '%s'".formatted(partition.id().index(), stream());
  }

  @Override
  public String stream() {
    return partition.id().stream();
  }
}
