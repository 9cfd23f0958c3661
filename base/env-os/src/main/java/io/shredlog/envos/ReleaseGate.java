package io.shredlog.envos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Frame;
import io.shredlog.env.NodeId;
import io.shredlog.env.OlderPeers;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out nodes whose release is too old for the cluster. A caller names its release just after
 * its greeting. One that names none runs 0.1.0.
 *
 * @param oldestPeer the oldest release that a peer may run
 * @param alwaysAnswered the calls without which a node would never come to report the refusal
 */
public record ReleaseGate(
    Function<NodeId, Release> oldestPeer, Set<String> alwaysAnswered, OlderPeers olderPeers) {
  /** For nodes that all run this build. */
  public static final ReleaseGate CURRENT =
      new ReleaseGate(_ -> Release.CURRENT, Set.of(), new OlderPeers() {});

  private static final String NAMING = "release";

  static Frame naming(Release own) {
    return new Frame(Frame.Type.ONE_WAY, own.level(), NAMING, own.version().getBytes(UTF_8));
  }

  /** The release that a frame names, if that is its purpose. */
  static @Nullable Release namedBy(Frame frame) {
    return frame.method().equals(NAMING)
        ? new Release((int) frame.id(), new String(frame.body(), UTF_8))
        : null;
  }

  /** Why a caller of that release is not answered, if it isn't. */
  @Nullable Refusal refusal(NodeId from, Release caller, Frame frame) {
    if (caller.covers(Release.CURRENT)) {
      return null;
    }
    Release needed = oldestPeer.apply(from);
    return caller.covers(needed) || alwaysAnswered.contains(frame.method())
        ? null
        : caller.tooOldFor(needed);
  }
}
