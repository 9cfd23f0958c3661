package io.shredlog.cluster;

import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.env.NodeId;
import io.shredlog.env.OlderPeers;
import io.shredlog.env.Release;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Names the nodes whose release is too old for this one. Thread-safe. */
record OlderPeerAlarms(Supplier<Image> image, KeeperDirectory keepers, Alarms alarms)
    implements OlderPeers {
  private static final Duration LASTS = Duration.ofSeconds(10);

  @Override
  public void turnedAway(NodeId node, Release release) {
    String name = borrowed(node).orElseGet(() -> NodeInfo.nameOf(image.get(), node));
    raise(
        name,
        "%s runs release %s, and is turned away. Stop it, and start it on %s."
            .formatted(name, release.version(), Release.CURRENT.version()));
  }

  /** Members call this node, and so say what they run. Borrowed keepers may never do that. */
  @Override
  public void hangsUp(NodeId node) {
    borrowed(node)
        .ifPresent(
            name ->
                raise(
                    name,
                    "%s, which this cluster borrows, hangs up when it is greeted. Upgrade it to %s if it runs an earlier release."
                        .formatted(name, Release.CURRENT.version())));
  }

  private Optional<String> borrowed(NodeId node) {
    return NodeInfo.find(image.get(), node) != null
        ? Optional.empty()
        : keepers.all().stream().filter(one -> one.id().equals(node)).map(NodeInfo::name).findAny();
  }

  private void raise(String name, String message) {
    alarms.raise(Alarm.of("release-too-old", message).about(name), LASTS);
  }
}
