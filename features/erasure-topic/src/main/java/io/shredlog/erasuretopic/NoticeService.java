package io.shredlog.erasuretopic;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.Notices;
import io.shredlog.erasureapi.People;
import io.shredlog.erasureapi.Purges;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partitions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the erasure topic: any log node makes it, and its leader fills it and expires its ids. */
public final class NoticeService {
  private static final Logger LOG = LoggerFactory.getLogger(NoticeService.class);
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(200);
  private static final Duration IDLE = Duration.ofSeconds(1);

  private static final int FAILURES_TO_ALARM = 30;
  private static final Duration ALARM_LASTS = Duration.ofSeconds(30);

  private final NodeContext node;
  private final Partitions partitions;
  private final LedgerClient ledger;
  private final Loop loop;
  private final Publisher publisher;
  private final Expiry expiry;

  private int turnsPassed;
  private int failures;

  private NoticeService(NodeContext node, Partitions partitions) {
    this.node = node;
    this.partitions = partitions;
    this.ledger = new LedgerClient(node);
    this.loop = node.env().threads().sharedLoop();
    var people = new People(node, ledger);
    this.publisher =
        new Publisher(node.env(), ledger, people, new Notices(node, ledger), partitions);
    this.expiry = new Expiry(node, ledger, people);
  }

  public static void start(NodeContext node, Partitions partitions) {
    var service = new NoticeService(node, partitions);
    service.loop.after(IDLE, service::step);
  }

  private void step() {
    loop.when(
        loop.compose(this::work),
        _ -> loop.after(BETWEEN_BATCHES, this::step),
        error -> {
          if (!(error instanceof Refusal)) {
            LOG.error("The erasure topic's upkeep failed, and will be tried again", error);
          }
          loop.after(IDLE, this::step);
        });
  }

  private CompletableFuture<?> work() {
    if (node.metadata().image().get(StreamInfo.TABLE, Purges.TOPIC) == null) {
      return isMyTurn()
          ? node.alarms().watch("make the erasure topic", createAtFirstErasure())
          : loop.sleep(IDLE);
    }
    Partition topic = partitions.find(Topic.PARTITION).orElse(null);
    if (topic == null || !topic.speaksForLog()) {
      return Futures.done();
    }
    long published = topic.state().appendedEnd();
    // A topic that can't be written must not keep old ids readable, so neither waits for the other.
    return CompletableFuture.allOf(
        publisher
            .publishAfter(topic.streamId(), published)
            .whenCompleteAsync((_, error) -> notePublishing(error), loop),
        expiry.checkIfDue());
  }

  private void notePublishing(@Nullable Throwable error) {
    failures = error == null ? 0 : failures + 1;
    if (error != null && failures >= FAILURES_TO_ALARM) {
      String message =
          "The erasure topic can't be written, so consumers hear of no new erasure. "
              + Refusal.of(error).getMessage();
      node.alarms()
          .raise(Alarm.of("erasure-topic-stalled", message).onStream(Purges.TOPIC), ALARM_LASTS);
    }
  }

  /** Later nodes look ever less often, so that a large cluster's do not all make it at once. */
  private boolean isMyTurn() {
    long earlier =
        NodeInfo.withRole(node.metadata().image(), Role.LOG).stream()
            .filter(other -> other.id().compareTo(node.self().id()) < 0)
            .count();
    turnsPassed = turnsPassed >= earlier / 3 ? 0 : turnsPassed + 1;
    return turnsPassed == 0;
  }

  private CompletableFuture<?> createAtFirstErasure() {
    return ledger
        .erasureEntries(0, 1)
        .thenCompose(
            first ->
                first.size() == 0
                    ? CompletableFuture.completedFuture(false)
                    : ledger.identity().thenApply(identity -> identity.owner()))
        .thenCompose(
            due ->
                due ? node.streams().create(Topic.STREAM).thenAccept(_ -> {}) : loop.sleep(IDLE));
  }
}
