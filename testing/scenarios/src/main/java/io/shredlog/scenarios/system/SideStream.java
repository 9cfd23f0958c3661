package io.shredlog.scenarios.system;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.node.Node;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A quiet stream of one partition and no personal data. */
record SideStream(Site site, PartitionId partition) {
  /** Runs the world until a new one has a leader. With no retention it keeps everything. */
  static SideStream create(Site site, Duration retention) {
    return create(site, Contents.NO_PERSONAL_DATA, null, retention);
  }

  /** The same for a sealed one. Only sealed events go by way of the journal. */
  static SideStream createSealed(Site site) {
    return create(site, Contents.SEALED, "entities: {note: {clear: [value]}}", Duration.ZERO);
  }

  private static SideStream create(
      Site site, Contents contents, @Nullable String policy, Duration retention) {
    String name = "side-" + site.world().nanos();
    new Terminal(site)
        .call(
            StreamRoutes.CREATE,
            new Streams.NewStream(name, 1, contents, policy, retention.toMillis(), 0));
    var stream = new SideStream(site, new PartitionId(name, 0));
    stream.awaitLeader();
    return stream;
  }

  /** Runs the world until an event is acknowledged, and gives its offset. */
  long append(long timestamp) {
    return append(timestamp, new byte[1]);
  }

  long append(long timestamp, byte[] value) {
    ByteBuffer batch =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(List.of(new Event(0, timestamp, null, value, List.of()))))
            .buffer();
    return new Terminal(site)
        .persist(() -> site.ask(site.pickFor(partition), node -> send(node, batch)));
  }

  Node awaitLeader() {
    site.demand("a side stream has a leader", () -> leader().isPresent(), site::describeReplicas);
    return leader().orElseThrow();
  }

  /** Those that are open. */
  List<Partition> replicas() {
    return site.logNodes().stream().flatMap(node -> replicaOn(node).stream()).toList();
  }

  Optional<Partition> replicaOn(Node node) {
    return Site.partitions(node).find(partition);
  }

  private Optional<Node> leader() {
    return site.logNodes().stream()
        .filter(node -> replicaOn(node).filter(one -> one.replica().hasLeaderLease()).isPresent())
        .findAny();
  }

  private CompletableFuture<Long> send(Node node, ByteBuffer batch) {
    return Site.partitions(node)
        .appender()
        .append(List.of(new Appender.Batch(partition, batch.duplicate())))
        .thenApply(
            results -> {
              if (results.getFirst().outcome() != Outcome.OK) {
                throw Refusal.unavailable(results.getFirst().toString());
              }
              return results.getFirst().baseOffset();
            });
  }
}
