package io.shredlog.migration.control;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.migration.model.Hosts;
import io.shredlog.partitions.fetch.ReadSource;
import io.shredlog.partitions.watch.ServedReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The controller's duty: it finds consumers on the wrong stream. Nodes say what they have really
 * sent, and that is compared with the latest metadata, so neither a node's copy of the metadata nor
 * its router is trusted. Runs on the loop.
 */
public final class RouteCheck {
  private static final Duration PERIOD = Duration.ofSeconds(3);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** How long a move may take to reach every node. */
  private static final Duration GRACE = Duration.ofSeconds(10);

  /** What was sent stays sent, so the alarm outlasts the last wrong read. */
  private static final Duration ALARM_LASTS = Duration.ofMinutes(10);

  /** The source that a consumer's row has called for without a break, since some time. */
  private record Due(ConsumerInfo row, ReadSource source, long sinceNanos) {
    /** A row that was changed and changed back is equal, but it is another object. */
    @SuppressWarnings("ReferenceEquality")
    boolean continues(Due earlier) {
      return row == earlier.row && source.equals(earlier.source);
    }
  }

  private record Report(String streamId, NodeId host, List<ServedReport.Latest> latest) {}

  private final NodeContext node;
  private final Loop loop;
  private Map<String, Due> dues = new HashMap<>();
  private CompletableFuture<?> round = Futures.done();

  public RouteCheck(NodeContext node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void start() {
    node.metadata().whileLeading(loop, () -> loop.every(PERIOD, this::tick));
  }

  /** The metadata is read after the reports, so it has every move that they could reflect. */
  private void tick() {
    Image image = node.metadata().image();
    List<StreamInfo> streams = migrating(image);
    if (streams.isEmpty()) {
      dues.clear();
    } else if (round.isDone()) {
      long askedNanos = node.env().clock().nanos();
      round =
          Futures.all(
                  streams.stream()
                      .flatMap(s -> Hosts.withLeaving(image, s).stream().map(host -> ask(s, host)))
                      .toList())
              .thenCompose(
                  reports ->
                      node.metadata()
                          .latest()
                          .thenAcceptAsync(latest -> judge(reports, askedNanos, latest), loop));
      node.alarms().watch("check which streams consumers are served", round);
    }
  }

  private static List<StreamInfo> migrating(Image image) {
    return image.all(StreamInfo.TABLE).stream().filter(StreamInfo::migrating).toList();
  }

  /** A silent node keeps its record, and is judged when it answers again. */
  private CompletableFuture<Report> ask(StreamInfo stream, NodeId host) {
    return node.env()
        .rpc()
        .call(host, ServedReport.ASK, new ServedReport.Query(stream.id()), PATIENCE)
        .handle((got, _) -> new Report(stream.id(), host, got == null ? List.of() : got.latest()));
  }

  private void judge(List<Report> reports, long askedNanos, Image latest) {
    noteDues(latest);
    for (Report report : reports) {
      StreamInfo stream = StreamInfo.withId(latest, report.streamId());
      for (ServedReport.Latest sent : report.latest()) {
        Due due = dues.get(ConsumerInfo.keyOf(report.streamId(), sent.consumer()));
        long sentNoEarlierThan = askedNanos - sent.nanosAgo();
        if (stream != null
            && due != null
            && !sent.source().equals(due.source())
            && sentNoEarlierThan - due.sinceNanos() > GRACE.toNanos()
            && sent.nanosAgo() < ALARM_LASTS.toNanos()) {
          raise(stream, NodeInfo.nameOf(latest, report.host()), sent, due.source());
        }
      }
    }
  }

  private void noteDues(Image latest) {
    long now = node.env().clock().nanos();
    Map<String, Due> earlier = dues;
    dues = new HashMap<>();
    for (StreamInfo stream : migrating(latest)) {
      for (ConsumerInfo row : ConsumerInfo.of(latest, stream)) {
        var due = new Due(row, sourceFor(row, stream), now);
        Due before = earlier.get(row.key());
        dues.put(row.key(), before != null && due.continues(before) ? before : due);
      }
    }
  }

  /** Shares no code with the router, which it checks. */
  private static ReadSource sourceFor(ConsumerInfo consumer, StreamInfo stream) {
    boolean moved = consumer.moved(stream);
    boolean sealed = moved || stream.contents() == StreamInfo.Contents.SEALED;
    return new ReadSource(
        moved ? stream.newestGeneration() : stream.oldestGeneration(),
        sealed && consumer.reads() == ConsumerInfo.Reads.SEALED);
  }

  private void raise(StreamInfo stream, String host, ServedReport.Latest sent, ReadSource due) {
    String message =
        ("Consumer '%s' should read %s, but %s served it %s. Pause the migration, and restart that"
                + " node if it can reach the controller.")
            .formatted(sent.consumer(), words(stream, due), host, words(stream, sent.source()));
    Alarm alarm = Alarm.of("consumer-wrong-stream", message).onStream(stream.name());
    node.alarms()
        .remember(
            alarm.onConsumer(sent.consumer()).about(host), ALARM_LASTS.minusNanos(sent.nanosAgo()));
  }

  private static String words(StreamInfo stream, ReadSource source) {
    return "the %s stream with values %s"
        .formatted(
            source.generation() == stream.newestGeneration() ? "new" : "old",
            source.stored() ? "sealed" : "open");
  }
}
