package io.shredlog.log.append;

import io.shredlog.cluster.NodeContext;
import io.shredlog.keys.Keys;
import io.shredlog.log.Appender;
import io.shredlog.log.quarantine.Quarantines;
import io.shredlog.log.replica.Pool;
import io.shredlog.log.replica.Replicas;
import io.shredlog.runtime.Env;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all of a node's appenders share. Thread-safe. */
public final class AppendPath {
  private static final Logger LOG = LoggerFactory.getLogger(AppendPath.class);

  final Env env;
  final Replicas replicas;
  final RecentWorst latency = new RecentWorst();

  private final Pool<Preparer> preparers;

  public AppendPath(NodeContext node, Keys keys, Replicas replicas) {
    env = node.env();
    var quarantines = new Quarantines(node.metadata(), keys);
    this.replicas = replicas;
    var drafts = new Pool<>(256, 256 << 10, Preparer.Draft::new);
    preparers = new Pool<>(32, 2 << 20, () -> new Preparer(env, keys, quarantines, drafts));
  }

  public Appender appender() {
    return new OrderedAppender(this);
  }

  /** The longest that a recent request took, from its arrival to its answer. */
  public long recentAppendNanos() {
    return latency.get(env.clock().nanos());
  }

  /** Prepares batches on the live workers. It never fails. */
  CompletableFuture<Void> prepare(List<Submission> batches) {
    return env.threads()
        .live()
        .compose(
            () -> {
              Preparer preparer = preparers.take();
              return preparer
                  .prepare(batches)
                  .thenRun(() -> preparers.giveBack(preparer, preparer.heldBytes()));
            })
        .exceptionally(
            error -> {
              LOG.error("Could not prepare an append.", error);
              batches.forEach(batch -> batch.postpone("Internal error. See the node's log."));
              return null;
            });
  }
}
