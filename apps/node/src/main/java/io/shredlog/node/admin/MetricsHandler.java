package io.shredlog.node.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.Users;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.health.StatusRoutes;
import io.shredlog.cluster.health.StatusRoutes.ClusterStatus;
import io.shredlog.cluster.health.StatusRoutes.NodeState;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Budget;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Room;
import io.shredlog.env.Words;
import io.shredlog.grantlease.GrantLease;
import io.shredlog.kafka.logins.TrustedIssuers;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Erasures.Mark;
import io.shredlog.keeper.ledger.Erasures.Story;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.partitions.Counters;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.RefusalCause;
import io.shredlog.partitions.watch.LogRoutes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Prometheus metrics. {@code /metrics} is this node's, and cheap. {@code /metrics/cluster} is the
 * whole cluster's, so scrape it from a few nodes only. No label names a person or a partition.
 */
public final class MetricsHandler implements HttpHandler {
  public static final String PATH = "/metrics";

  /** Consumers' lags cost a read of events, so only so many streams have them. */
  private static final int MOST_STREAMS = 100;

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration[] APPEND_BUCKETS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  /** What is measured between scrapes. */
  private final PrometheusMeterRegistry timers =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private final NodeContext node;
  private final Tokens tokens;
  private final Keys keys;
  private final Partitions partitions;
  private final LedgerClient ledger;

  public MetricsHandler(
      NodeContext node,
      GrantLease grants,
      TrustedIssuers issuers,
      Keys keys,
      Partitions partitions) {
    this.tokens = new Tokens(node.metadata(), grants, node.time(), issuers);
    this.partitions = partitions;
    this.node = node;
    this.keys = keys;
    this.ledger = new LedgerClient(node);
    Timer appends =
        Timer.builder("shredlog_append")
            .description("From a produce request's arrival to its answer, refusals included")
            .serviceLevelObjectives(APPEND_BUCKETS)
            .register(timers);
    partitions.timeAppends(nanos -> appends.record(nanos, TimeUnit.NANOSECONDS));
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    String principal;
    try {
      tokens.hearIssuerIfInDoubt(exchange);
      principal = tokens.confirmedPrincipalOf(exchange);
    } catch (Refusal | Tokens.Unknown failure) {
      Tokens.refuse(exchange, failure);
      return;
    }
    var scrape = new Scrape();
    String timed = "";
    if (exchange.getRequestURI().getPath().equals(PATH + "/cluster")) {
      scrape.cluster(principal);
    } else {
      scrape.node();
      timed = timers.scrape();
    }
    byte[] text = (scrape.registry.scrape() + timed).getBytes(StandardCharsets.UTF_8);
    scrape.registry.close();
    AdminServer.respond(exchange, 200, "text/plain; version=0.0.4; charset=utf-8", text);
  }

  /** The values at one moment. */
  private final class Scrape {
    final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final List<CompletableFuture<?>> asked = new ArrayList<>();

    void node() {
      new JvmMemoryMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      Counters totals = partitions.counters();
      counter("appended_events", "Events that it acknowledged", totals.appendedEvents());
      counter("appended_bytes", "Their size as sent", totals.appendedBytes());
      totals.refusedBatches().forEach(this::refused);
      counter("delivered_events", "Events that it sent to consumers", totals.deliveredEvents());
      counter("shared_answers", "Fetches that shared their answer", totals.sharedAnswers());
      counter(
          "tail_pages_from_memory", "Sealed pages that needed no file", totals.pagesFromMemory());
      counter("tail_pages_missed", "Those that it had to read back", totals.pagesMissed());
      var replicas = node.groups().replicas();
      gauge("replicas", "Raft replicas on this node", replicas.size());
      gauge(
          "leaders",
          "Groups that it leads",
          replicas.stream().filter(r -> r.status().leading()).count());
      gauge("leased", "1 while it holds a lease, and so may use keys", keys.leased() ? 1 : 0);
      gauge("ledger_position", "Erasures that it has applied", keys.ledgerPosition());
      gauge("disk_free_bytes", "Free space in its data folder", node.env().disk().freeBytes());
      gauge("disk_size_bytes", "The size of that disk", node.env().disk().totalBytes());
      node.memory().rooms().forEach(this::room);
    }

    private void refused(RefusalCause cause, long batches) {
      String help = "Batches that it did not acknowledge";
      counter("refused_batches", help, batches, "cause", Words.of(cause));
    }

    private void room(Budget budget, Room room) {
      String[] named = {"budget", Words.of(budget)};
      gauge("memory_used_bytes", "What one use of its memory holds", room.usedBytes(), named);
      gauge("memory_limit_bytes", "The most that it may hold now", room.limitBytes(), named);
    }

    void cluster(String principal) {
      ask(call(StatusRoutes.STATUS, Nothing.NOTHING), this::status);
      ask(node.alarms().list(), this::alarms);
      var watermarks =
          ledger.call(LedgerQueries.PROGRESS, new LedgerQueries.Awaited(0, ErasureState.ACCEPTED));
      erasureTimes(
          "key-destroyed", watermarks.thenApply(p -> p.keyDestroyed()), Story::keyDestroyed);
      erasureTimes("erased", watermarks.thenApply(p -> p.erased()), Story::erased);
      ask(
          watermarks,
          progress -> {
            String help = "People whose erasure has reached a state";
            gauge("erasures", help, progress.end(), "state", "accepted");
            gauge("erasures", help, progress.keyDestroyed(), "state", "key-destroyed");
            gauge("erasures", help, progress.erased(), "state", "erased");
          });
      streamsSeenBy(principal);
      long failed =
          asked.stream().filter(answer -> answer.handle((_, e) -> e != null).join()).count();
      gauge("scrape_failures", "Parts of this scrape that got no answer", failed);
    }

    private static boolean monitors(User user, StreamInfo stream) {
      return user.has(Grant.MONITOR, stream.name()) || user.has(Grant.ADMIN, null);
    }

    /** A group's lag needs no more than the grants with which Kafka's API gives its offsets. */
    private void streamsSeenBy(String principal) {
      Image image = node.metadata().image();
      User user = Users.find(image, principal);
      List<StreamInfo> all = image.all(StreamInfo.TABLE);
      List<StreamInfo> seen =
          all.stream()
              .filter(
                  stream -> user != null && (monitors(user, stream) || user.maySee(stream.name())))
              .toList();
      var monitored = new ArrayList<StreamInfo>();
      var groups = new GroupLags(call(OffsetRoutes.LIST, Nothing.NOTHING));
      for (StreamInfo stream : seen) {
        var stats = call(LogRoutes.STATS, new LogRoutes.OfStream(stream.name()));
        ask(
            groups.on(stream.name(), stats, Objects.requireNonNull(user)),
            lags ->
                lags.forEach(
                    (group, lag) ->
                        gauge(
                            "group_lag",
                            "Offsets past a group's commits",
                            lag,
                            "stream",
                            stream.name(),
                            "group",
                            group)));
        if (monitors(user, stream)) {
          monitored.add(stream);
          ask(stats, answer -> stream(stream, answer));
          if (stream.migrating()) {
            ask(
                call(MigrationRoutes.STATUS, new MigrationRoutes.Of(stream.name())),
                this::migration);
          }
        }
      }
      monitored.stream().limit(MOST_STREAMS).forEach(this::consumers);
      String help = "1 if the scrape's user lacks the monitor grant on some stream";
      gauge("streams_hidden", help, monitored.size() < all.size() ? 1 : 0);
    }

    /** Requests reach a state in order, so the two around its watermark tell both times. */
    private void erasureTimes(
        String state, CompletableFuture<Long> watermark, Function<Story, @Nullable Mark> reached) {
      ask(
          watermark.thenCompose(
              at ->
                  ledger.call(
                      LedgerQueries.STORIES,
                      new LedgerQueries.After(Math.max(0, at - 1), 2, false))),
          around -> {
            long waited = 0;
            Long took = null;
            for (Story story : around.stories()) {
              Mark mark = reached.apply(story);
              long accepted = story.run().waitingSinceMillis();
              if (mark == null) {
                waited = Math.max(waited, node.time().bestGuess() - accepted);
              } else {
                took = mark.atMillis() - accepted;
              }
            }
            String help = "The age of the oldest request that has yet to reach a state, or 0";
            gauge("erasure_waiting_seconds", help, waited / 1000.0, "state", state);
            if (took != null) {
              help = "How long the latest request to reach a state took";
              gauge("erasure_last_seconds", help, took / 1000.0, "state", state);
            }
          });
    }

    private void status(ClusterStatus status) {
      gauge(
          "healthy",
          "1 while every node is up and every replica in sync",
          status.healthy() ? 1 : 0);
      long leaderless = status.groups().stream().filter(group -> group.leader() == null).count();
      gauge("groups_without_leader", "Raft groups that can't take writes", leaderless);
      for (NodeState state : NodeState.values()) {
        long count = status.nodes().stream().filter(n -> n.state() == state).count();
        gauge("nodes", "Nodes", count, "state", Words.of(state));
      }
    }

    private void alarms(List<Alarm> alarms) {
      gauge("alarms", "Alarms", 0, "kind", "none");
      alarms.stream()
          .collect(Collectors.groupingBy(Alarm::kind, Collectors.counting()))
          .forEach((kind, count) -> gauge("alarms", "Alarms", count, "kind", kind));
    }

    private void stream(StreamInfo stream, LogRoutes.StreamStats stats) {
      String[] named = {"stream", stream.name()};
      // A sum that lacks a partition would look like a counter's reset.
      if (stats.unreachable().isEmpty()) {
        counter("stream_offsets", "Offsets given out", sum(stats, p -> p.endOffset()), named);
        counter(
            "stream_late_writes",
            "Events about people already erased",
            sum(stats, p -> p.lateWrites()),
            named);
        counter(
            "stream_drifted", "Events with undeclared fields", sum(stats, p -> p.drifted()), named);
        gauge(
            "stream_log_bytes",
            "The size of one replica's events, migrated history included",
            sum(stats, p -> p.logBytes()),
            named);
      }
    }

    private void consumers(StreamInfo stream) {
      ask(
          ConsumerInfo.of(node.metadata().image(), stream).isEmpty()
              ? CompletableFuture.completedFuture(LogRoutes.Lags.NONE)
              : call(LogRoutes.LAG, new LogRoutes.OfConsumers(stream.name(), null)),
          lags -> lag(lags, "stream", stream.name()));
    }

    private void lag(LogRoutes.Lags lags, String... named) {
      // Without a partition or a group, the lag would look smaller than it is.
      if (lags.unreachable().isEmpty() && lags.unknown().isEmpty()) {
        gauge(
            "consumer_lag_offsets",
            "How far the furthest consumer is from the stream's ends",
            lags.consumers().stream().mapToLong(LogRoutes.Lag::offsetsBehind).max().orElse(0),
            named);
        gauge(
            "consumer_lag_seconds",
            "The age of the oldest event that waits for any consumer",
            lags.consumers().stream()
                .flatMap(lag -> lag.types().stream())
                .mapToDouble(LogRoutes.TypeLag::lagSeconds)
                .max()
                .orElse(0),
            named);
      }
    }

    private void migration(MigrationStatus status) {
      if (status.partitionsSilent() != null) {
        return;
      }
      String[] named = {"stream", status.stream()};
      gauge("migration_events", "Events in history, at most", status.eventsTotal(), named);
      gauge("migration_events_sealed", "Those sealed", status.eventsSealed(), named);
      gauge("migration_events_verified", "Those audited", status.eventsVerified(), named);
      gauge(
          "migration_findings", "Events that the policy can't attribute", status.findings(), named);
      gauge("migration_mismatches", "Differences between the streams", status.mismatches(), named);
      long waiting = (long) status.consumersTotal() - status.consumersMoved();
      gauge("migration_consumers_waiting", "Consumers not yet moved", waiting, named);
    }

    private static long sum(
        LogRoutes.StreamStats stats, ToLongFunction<LogRoutes.PartitionStats> of) {
      return stats.partitions().stream().mapToLong(of).sum();
    }

    private <Q, R> CompletableFuture<R> call(Route<Q, R> route, Q request) {
      return node.admin().call("metrics", route, request);
    }

    private <T> void ask(CompletableFuture<T> question, Consumer<T> use) {
      asked.add(node.env().threads().controlLoop().within(PATIENCE, question, "").thenAccept(use));
    }

    private void gauge(String name, String help, Number value, String... labels) {
      Gauge.builder("shredlog_" + name, () -> value)
          .description(help)
          .tags(labels)
          .register(registry);
    }

    private void counter(String name, String help, long value, String... labels) {
      FunctionCounter.builder("shredlog_" + name, this, _ -> (double) value)
          .description(help)
          .tags(labels)
          .register(registry);
    }
  }
}
