package io.shredlog.scenarios.system;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.node.Node;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A transactional producer. It repeats a request until it has a final answer. */
final class Teller {
  /** What becomes of a transaction once all of it is written. */
  enum Plan {
    COMMITTED,
    COMMITTED_LATE,
    ABORTED,
    FENCED_BY_A_RESTART,
    LEFT_TO_TIME_OUT;

    boolean commits() {
      return this == COMMITTED || this == COMMITTED_LATE;
    }

    String label() {
      return "transaction: " + name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /** Its connection to a node. */
  private record Line(Node node, Appender appender, Caller caller) {
    Transactions coordinator() {
      return Site.partitions(node).transactions();
    }
  }

  private static final int TIMEOUT_MILLIS = 12_000;
  private static final Set<Verdict> ASKED_AGAIN =
      Set.of(Verdict.NOT_COORDINATOR, Verdict.ASK_AGAIN, Verdict.BUSY);
  private static final Set<Outcome> FENCED =
      Set.of(Outcome.OLD_PRODUCER_EPOCH, Outcome.NEW_EPOCH_NEEDED);

  private final Site site;
  private final Transfers book;
  private final Map<NodeId, Line> lines = new HashMap<>();
  private final int[] sequences = new int[Transfers.PARTITIONS.size()];
  private String id;
  private @Nullable ProducerEpoch epoch;
  private Transfers.Transfer transfer;
  private Plan plan = Plan.COMMITTED;
  private long lateNanos;
  private int added;
  private int sent;
  private int commits;
  private boolean stopped;

  Teller(Site site, Transfers book, String id) {
    this.site = site;
    this.book = book;
    this.id = id;
    transfer = book.draw();
  }

  /** It leaves its transaction as it is. */
  void stop() {
    stopped = true;
  }

  void demandCommit() {
    int before = commits;
    site.demand("'" + id + "' commits", () -> commits > before, site::describeReplicas);
  }

  /** Makes its next request. */
  CompletableFuture<?> step() {
    ProducerEpoch producer = epoch;
    if (stopped) {
      return Futures.done();
    }
    if (producer == null) {
      var claim = new Transactions.Claim(id, TIMEOUT_MILLIS, null, 0);
      return ask(coordinator(), line -> line.coordinator().init(claim, line.caller))
          .thenAccept(given -> epoch = given.verdict() == Verdict.OK ? given.producer() : null);
    }
    if (sent == transfer.parts.size()) {
      return end(id, producer);
    }
    Transfers.Part part = transfer.parts.get(sent);
    return added == sent && added < sequences.length
        ? add(id, producer, part.partition)
        : send(producer, transfer.batchFrom(sent));
  }

  private CompletableFuture<?> add(String as, ProducerEpoch producer, int partition) {
    return ask(
            coordinator(),
            line -> {
              Image image = line.node.context().metadata().image();
              Placement placement =
                  Placement.of(image, StreamInfo.require(image, Transfers.STREAM)).get(partition);
              return line.coordinator().add(as, producer, List.of(placement), line.caller);
            })
        .thenAccept(verdict -> heed(verdict, () -> added++));
  }

  private CompletableFuture<?> send(ProducerEpoch producer, List<Transfers.Part> parts) {
    int number = parts.getFirst().partition;
    PartitionId partition = Transfers.PARTITIONS.get(number);
    List<Event> events =
        IntStream.range(0, parts.size()).mapToObj(n -> parts.get(n).event(n)).toList();
    ByteBuffer bytes =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(events))
            .producer(producer.id(), producer.epoch(), sequences[number])
            .buffer();
    var batches = List.of(new Appender.Batch(partition, bytes, null, id));
    return ask(site.pickFor(partition), line -> line.appender.append(batches))
        .thenApply(List::getFirst)
        .thenAccept(
            result -> {
              if (result.outcome() == Outcome.OK) {
                for (int n = 0; n < parts.size(); n++) {
                  book.place(parts.get(n), result.baseOffset() + n);
                }
                sequences[number] += parts.size();
                sent += parts.size();
              } else if (FENCED.contains(result.outcome())) {
                restart();
              }
            });
  }

  private CompletableFuture<?> end(String as, ProducerEpoch producer) {
    if (plan == Plan.FENCED_BY_A_RESTART || plan == Plan.LEFT_TO_TIME_OUT) {
      site.coverage().reached(plan.label());
      id += plan == Plan.LEFT_TO_TIME_OUT ? "+" : "";
      restart();
      return Futures.done();
    }
    if (plan == Plan.COMMITTED_LATE && site.world().nanos() < lateNanos) {
      return Futures.done();
    }
    boolean commit = plan.commits();
    transfer.commitAsked = commit;
    return ask(coordinator(), line -> line.coordinator().end(as, producer, commit, line.caller))
        .thenAccept(verdict -> heed(verdict, this::ended));
  }

  private void ended() {
    site.coverage().reached(plan.label());
    transfer.acknowledged = plan.commits();
    commits += transfer.acknowledged ? 1 : 0;
    begin();
  }

  private void heed(Verdict verdict, Runnable success) {
    if (verdict == Verdict.OK) {
      success.run();
    } else if (!ASKED_AGAIN.contains(verdict)) {
      site.violations().require(verdict == Verdict.FENCED, () -> id + " was told " + verdict);
      restart();
    }
  }

  private void restart() {
    epoch = null;
    Arrays.fill(sequences, 0);
    begin();
  }

  private void begin() {
    transfer = book.draw();
    lateNanos =
        site.world().nanos()
            + site.world().random().nextLong(TIMEOUT_MILLIS / 2, TIMEOUT_MILLIS * 3 / 2)
                * 1_000_000;
    added = 0;
    sent = 0;
    plan =
        switch (site.world().random().nextInt(60)) {
          case 0 -> Plan.LEFT_TO_TIME_OUT;
          case 1, 2, 3 -> Plan.FENCED_BY_A_RESTART;
          case 4, 5 -> Plan.COMMITTED_LATE;
          default -> site.world().random().nextInt(5) == 0 ? Plan.ABORTED : Plan.COMMITTED;
        };
  }

  private @Nullable Node coordinator() {
    List<NodeId> leaders = site.leadersOf(TransactionShards.of(id));
    return leaders.isEmpty()
        ? null
        : site.node(leaders.get(site.world().random().nextInt(leaders.size()))).orElse(null);
  }

  /** It hangs up if it gets no answer. A frozen node may still carry the request out. */
  private <T> CompletableFuture<T> ask(
      @Nullable Node node, Function<Line, CompletableFuture<T>> request) {
    if (node == null) {
      return CompletableFuture.failedFuture(Refusal.notLeader(null));
    }
    NodeId at = node.context().self().id();
    Line line =
        lines.compute(
            at,
            (_, old) ->
                old != null && old.node.equals(node)
                    ? old
                    : new Line(
                        node,
                        Site.partitions(node).appender(),
                        new Caller(Caller.nextConnection(), true)));
    return site.ask(node, _ -> request.apply(line))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                lines.remove(at);
              }
            });
  }
}
