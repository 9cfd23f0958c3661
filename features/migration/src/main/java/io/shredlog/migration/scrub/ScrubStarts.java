package io.shredlog.migration.scrub;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Loop;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.model.ScrubStart;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Records each stream's {@link ScrubStart}, once it has a policy. */
public final class ScrubStarts {
  private static final Duration TICK = Duration.ofMillis(250);

  private final NodeContext node;
  private final Loop loop;
  private final Keys keys;
  private final Set<String> starting = new HashSet<>();

  public ScrubStarts(NodeContext node, Loop loop, Keys keys) {
    this.node = node;
    this.loop = loop;
    this.keys = keys;
  }

  public void start() {
    loop.every(TICK, this::tick);
  }

  private void tick() {
    Image image = node.metadata().image();
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      if (keys.ledgerPosition() > 0
          && image.get(ScrubStart.TABLE, stream.id()) == null
          && ScrubStart.isOpen(image, stream.id())
          && starting.add(stream.id())) {
        recordStart(stream);
      }
    }
  }

  private void recordStart(StreamInfo stream) {
    node.alarms()
        .watch(
            "record who was erased before any scrub of stream " + stream.name(),
            keys.tables()
                .ledger()
                .erasedThrough()
                .thenCompose(
                    erased ->
                        node.metadata().update(tx -> ScrubStart.raise(tx, stream.id(), erased))))
        .whenCompleteAsync((_, _) -> starting.remove(stream.id()), loop);
  }
}
