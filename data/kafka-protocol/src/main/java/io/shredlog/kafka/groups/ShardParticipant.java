package io.shredlog.kafka.groups;

import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.env.Refusal;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.Challenge;
import io.shredlog.transactions.Ending;
import io.shredlog.transactions.Opening;
import io.shredlog.transactions.Participant;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.Turns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.jspecify.annotations.Nullable;

/**
 * A consumer-group shard's part in transactions, during one tenure. A producer's steps take turns,
 * and the coordinator keeps their order, so no offset is written after its transaction's end.
 */
final class ShardParticipant implements Participant {
  private static final int MOST_PRODUCERS = 16_384;

  /** What tells a producer's requests from those that it has given up, until its next abort. */
  private record Heard(short epoch, int aborts, Challenge challenge) {}

  private final GroupCoordinator kafka;
  private final int number;
  private final GroupShard shard;
  private final ShardTerm tenure;
  private final FirstCommits firstCommits;
  private final Turns<Long> turns;

  // These belong to the shard's loop.
  private final LinkedHashMap<Long, Heard> heard = new LinkedHashMap<>();

  /** An end that the coordinator has given up waiting for may still be written. */
  private final Map<Long, Ending> ending = new HashMap<>();

  ShardParticipant(
      GroupCoordinator kafka,
      int number,
      GroupShard shard,
      ShardTerm tenure,
      FirstCommits firstCommits) {
    this.firstCommits = firstCommits;
    this.kafka = kafka;
    this.number = number;
    this.shard = shard;
    this.tenure = tenure;
    turns = shard.turns();
  }

  @Override
  public CompletableFuture<Opening> open(Opening opening) {
    long producerId = opening.producer().id();
    return inTurn(
        producerId,
        () -> {
          var _ = challengeFor(opening);
          return tenure
              .open(opening)
              .thenApply(
                  _ -> Objects.requireNonNullElse(shard.pending().openingOf(producerId), opening));
        });
  }

  /** Runs a commit of offsets if it belongs to an open transaction, or fails with a Kafka error. */
  <T> CompletableFuture<T> within(
      String transactionalId,
      ProducerEpoch producer,
      Caller caller,
      Object request,
      Supplier<CompletableFuture<T>> commit) {
    return inTurn(
        producer.id(),
        () -> {
          Opening opening = shard.pending().openingOf(producer.id());
          Ending decided = ending.get(producer.id());
          if (opening == null
              || !opening.id().equals(transactionalId)
              || !opening.producer().equals(producer)
              || shard.pending().predatesRecovery(producer.id(), tenure.recoveries())
              || (decided != null && decided.ends(opening))) {
            throw (tenure.current() ? Errors.INVALID_PRODUCER_EPOCH : Errors.NOT_COORDINATOR)
                .exception();
          }
          if (!challengeFor(opening).admits(caller, request)) {
            // Of the errors that keep a client on its connection, kafkajs retries only this.
            throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
          }
          return commit.get();
        });
  }

  private Challenge challengeFor(Opening opening) {
    Heard last = heard.get(opening.producer().id());
    boolean stands =
        last != null && last.epoch == opening.producer().epoch() && last.aborts == opening.aborts();
    Challenge challenge =
        last != null && stands ? last.challenge : new Challenge(Caller.nextConnection());
    heard.putLast(
        opening.producer().id(),
        new Heard(opening.producer().epoch(), opening.aborts(), challenge));
    if (heard.size() > MOST_PRODUCERS) {
      heard.pollFirstEntry();
    }
    return challenge;
  }

  @Override
  public CompletableFuture<Void> end(Ending decided) {
    ProducerEpoch producer = decided.producer();
    return inTurn(
            producer.id(),
            () -> {
              Opening opening = shard.pending().openingOf(producer.id());
              if (opening == null || !decided.ends(opening)) {
                // A successor may have opened it.
                return tenure.confirm();
              }
              ending.put(producer.id(), decided);
              // Recorded any sooner, the offsets of a transaction that aborts would pass for lost.
              List<Committed> offsets =
                  decided.committed()
                      ? FirstCommits.among(shard.pending().rowsOf(producer.id()))
                      : List.of();
              return firstCommits
                  .record(offsets)
                  .thenComposeAsync(_ -> mark(decided), shard.loop());
            })
        .thenRunAsync(() -> ending.remove(producer.id(), decided), shard.loop());
  }

  private CompletableFuture<Void> mark(Ending decided) {
    if (tenure.isOutOfOffice()) {
      throw Refusal.notLeader(null);
    }
    // The marker has no room for the transaction's number, so its coordinator epoch stands for it.
    return kafka
        .completeTransaction(
            new TopicPartition(Topic.GROUP_METADATA_TOPIC_NAME, number),
            decided.producer().id(),
            decided.producer().epoch(),
            tenure.expect(decided),
            decided.committed() ? TransactionResult.COMMIT : TransactionResult.ABORT,
            (short) 0)
        .exceptionally(
            _ -> {
              throw Refusal.unavailable("The consumer groups' coordinator is changing. Try again.");
            });
  }

  private <T> CompletableFuture<T> inTurn(long producerId, Supplier<CompletableFuture<T>> step) {
    return turns.take(
        producerId,
        () -> {
          if (tenure.isOutOfOffice()) {
            throw Refusal.notLeader(null);
          }
          return step.get();
        });
  }

  @Override
  public List<Held> held() {
    return shard.pending().held();
  }

  @Override
  public String name() {
    return "the offsets in consumer-group shard " + number;
  }

  @Override
  public @Nullable String stream() {
    return null;
  }
}
