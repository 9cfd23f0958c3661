package io.shredlog.scenarios.system;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partitions;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.transactions.ProducerEpoch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one producer of a compacted partition. In half of the runs it writes in transactions. */
final class TableWriter {
  static final String ABORTED = "table: a transaction was aborted";

  private final Site site;
  private final RandomGenerator random;
  private final Set<Integer> doomed;
  private final @Nullable TableTransactions transactions;

  private final Map<Partitions, Appender> connections = new HashMap<>();
  private final List<Event> committed = new ArrayList<>();

  private final NavigableSet<Long> commitEnds = new TreeSet<>(List.of(0L));

  /** Acknowledged, in the open transaction. */
  private final List<Event> open = new ArrayList<>();

  /** Sent until it is acknowledged. */
  private final List<Event> batch = new ArrayList<>();

  private ProducerEpoch producer = new ProducerEpoch(0, (short) 0);
  private int sequence;
  private long nextOffset;
  private boolean expectsGap;
  private int orders;
  private int batchesLeft;
  private boolean inTransaction;
  private boolean commits;
  private boolean resting;
  private @Nullable Throwable lastError;

  /** Whether it has begun to ask for a transaction, which may therefore be open. */
  private boolean beginning;

  /** It writes no more records of the doomed. */
  TableWriter(Site site, Set<Integer> doomed) {
    this.site = site;
    this.doomed = doomed;
    random = site.world().random();
    transactions = random.nextBoolean() ? new TableTransactions(site) : null;
  }

  /** Goes on as a new producer, and runs the world until something is written. */
  void restart(boolean afterRecovery) {
    producer =
        transactions == null
            ? new ProducerEpoch(producer.id() + 1, (short) 0)
            : transactions.claim();
    sequence = 0;
    expectsGap = afterRecovery;
    resting = false;
    if (!afterRecovery) {
      site.repeat(400, () -> step().whenComplete((_, error) -> lastError = error));
    }
    demandProgress();
  }

  /** Runs the world until nothing is in doubt. */
  void rest() {
    resting = true;
    site.demand(
        "the last batch is acknowledged",
        () -> batch.isEmpty() && !inTransaction && !beginning,
        site::describeReplicas);
  }

  void demandProgress() {
    long before = nextOffset;
    site.demand(
        "appends succeed",
        () -> nextOffset > before,
        () -> lastError + "; " + site.describeReplicas());
  }

  long committedEnd() {
    return committed.isEmpty() ? 0 : committed.getLast().offset() + 1;
  }

  /** The events that count, if a reader has come to that offset. Only a commit lets one pass. */
  List<Event> below(long offset) {
    boolean ending = commits && batchesLeft == 0;
    List<Event> inDoubt = transactions == null ? batch : ending ? open : List.of();
    return Stream.concat(committed.stream(), inDoubt.stream())
        .filter(event -> event.offset() < offset)
        .toList();
  }

  /**
   * Where a backup that has the events below one offset, and ends at another, may have been cut.
   */
  long cutBetween(long least, long end) {
    // It has whole transactions, and a gap for one that was open.
    return transactions == null ? end : Objects.requireNonNullElse(commitEnds.ceiling(least), end);
  }

  /** After a recovery, only an acknowledgement tells where offsets go on. */
  boolean knowsOffsets() {
    return !expectsGap;
  }

  private CompletableFuture<?> step() {
    if (resting && batch.isEmpty() && !inTransaction && !beginning) {
      return Futures.done();
    }
    if (transactions != null && !inTransaction) {
      beginning = true;
      return transactions.begin(producer).thenRun(this::begun);
    }
    if (transactions != null && batchesLeft == 0) {
      return transactions.end(producer, commits).thenRun(this::ended);
    }
    for (int size = batch.isEmpty() ? 1 + random.nextInt(20) : 0; batch.size() < size; ) {
      Orders.Secret secret = Orders.secretsOf(orders++).getFirst();
      String value = "{\"id\":%d,\"name\":\"%s\"}".formatted(secret.person(), secret.text());
      if (!doomed.contains(secret.person())) {
        batch.add(
            Event.of(
                nextOffset + batch.size(),
                "" + secret.person(),
                random.nextInt(4) == 0 ? null : value));
      }
    }
    return send();
  }

  private void begun() {
    beginning = false;
    inTransaction = true;
    batchesLeft = 1 + random.nextInt(8);
    commits = random.nextInt(3) > 0;
  }

  private void ended() {
    if (commits) {
      committed.addAll(open);
      commitEnds.add(nextOffset);
    } else {
      site.coverage().reached(ABORTED);
    }
    open.clear();
    inTransaction = false;
  }

  private CompletableFuture<?> send() {
    ByteBuffer bytes =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(batch))
            .producer(producer.id(), producer.epoch(), sequence)
            .buffer();
    var request =
        List.of(
            new Appender.Batch(
                TableClients.PARTITION, bytes, null, inTransaction ? TableTransactions.ID : null));
    return site.ask(
            site.pickFor(TableClients.PARTITION),
            node ->
                connections
                    .computeIfAbsent(Site.partitions(node), Partitions::appender)
                    .append(request))
        .thenAccept(
            results -> {
              if (results.getFirst().outcome() != Outcome.OK) {
                throw Refusal.unavailable(results.toString());
              }
              acknowledged(results.getFirst().baseOffset() - nextOffset);
            });
  }

  private void acknowledged(long gap) {
    site.violations()
        .require(gap == 0 || (expectsGap && gap > 0), () -> "P1: a batch is misplaced by " + gap);
    for (Event event : batch) {
      (inTransaction ? open : committed)
          .add(
              new Event(
                  event.offset() + gap,
                  event.timestamp(),
                  event.key(),
                  event.value(),
                  event.headers()));
    }
    nextOffset += gap + batch.size();
    sequence += batch.size();
    batchesLeft--;
    expectsGap = false;
    batch.clear();
  }
}
