package io.shredlog.partitions;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Nothing;
import io.shredlog.raft.Entry;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.StateMachine;
import java.io.InputStream;
import java.time.Duration;

/** Shards of the consumer groups that store nothing, for a world with no Kafka listener. */
final class BareGroupShards implements StateMachine<Nothing> {
  /** Has every node host them, until it restarts. */
  static void hostIn(LogWorld log) {
    for (int number : LogWorld.NODES) {
      NodeContext node = log.cluster.context(number);
      node.hosting()
          .register(
              GroupKind.GROUP_SHARD,
              (placement, founded) -> {
                var replica =
                    node.groups()
                        .open(
                            GroupSpec.of(
                                placement.group(),
                                placement.founders(),
                                founded,
                                new BareGroupShards()));
                return () -> replica;
              });
    }
    log.world.runFor(Duration.ofSeconds(10));
  }

  @Override
  public Nothing apply(Entry command) {
    return Nothing.NOTHING;
  }

  @Override
  public Snapshot snapshot() {
    return _ -> {};
  }

  @Override
  public Runnable restore(long index, InputStream in) {
    return () -> {};
  }
}
