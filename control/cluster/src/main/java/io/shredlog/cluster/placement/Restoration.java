package io.shredlog.cluster.placement;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.env.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Fits the newest metadata to nodes that were put back to images, and have less than it says. */
public final class Restoration {
  private Restoration() {}

  /** {@code restored} is the metadata as of the images. */
  public static void mend(MetadataEdit tx, Rows restored, long rollbacksMet) {
    var lacking = new TreeSet<String>();
    for (Placement placement : tx.all(Placement.TABLE)) {
      Placement then = Placement.find(restored, placement.group());
      String streamId = placement.streamId();
      if (then == null && streamId != null) {
        lacking.add(streamId);
      } else if (then != null && placement.kind() != GroupKind.LEDGER) {
        keepHosts(tx, restored, placement, then.hosts());
      }
    }
    // Images of the drill that took over have yet to skip, and would skip to the same offsets.
    restored.all(StreamInfo.TABLE).stream()
        .map(StreamInfo::id)
        .filter(
            id ->
                LostOffsets.replacesPartitions(tx, id)
                    && !LostOffsets.replacesPartitions(restored, id))
        .forEach(lacking::add);
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      if (lacking.contains(stream.id())) {
        LostOffsets.mark(tx, stream.id(), LostOffsets.eraPast(tx, stream, 0, rollbacksMet));
      }
    }
    relistDisks(tx, restored);
    listOutdated(tx, restored);
  }

  /** The nodes that a group has left since may have its only replicas. */
  private static void keepHosts(
      MetadataEdit tx, Rows restored, Placement placement, List<NodeId> hosts) {
    List<NodeId> left = hosts.stream().filter(host -> !placement.hosts().contains(host)).toList();
    for (NodeId host : left) {
      NodeInfo removed = NodeInfo.find(restored, host);
      if (removed != null && NodeInfo.find(tx, host) == null) {
        removed.saveIn(tx);
      }
    }
    if (!left.isEmpty()) {
      Placements.put(
          tx,
          placement
              .movedTo(Stream.concat(placement.hosts().stream(), left.stream()).toList())
              .movedTo(placement.replicas()));
    }
  }

  /** What was scrubbed or deleted since the images is there again. */
  private static void relistDisks(MetadataEdit tx, Rows restored) {
    for (PlaintextCopy copy : restored.all(PlaintextCopy.TABLE)) {
      NodeId id = copy.node();
      NodeInfo node = id == null ? null : NodeInfo.find(tx, id);
      StreamInfo stream = StreamInfo.withId(tx, String.valueOf(copy.streamId()));
      boolean harmless =
          stream != null
              && stream.contents() == StreamInfo.Contents.NO_PERSONAL_DATA
              && Purge.find(tx, stream.id()) == null;
      if (copy.kind().equals(PlaintextCopy.DISK)
          && node != null
          && !harmless
          && tx.get(PlaintextCopy.TABLE, copy.id()) == null) {
        (Objects.equals(node.disk(), copy.disk()) ? copy : copy.lost()).saveIn(tx);
      }
    }
    for (PlaintextCopy copy : tx.all(PlaintextCopy.TABLE)) {
      if (copy.kind().equals(PlaintextCopy.DISK)) {
        copy.cleanedThrough(0).saveIn(tx);
      }
    }
  }

  /**
   * A stream that had no plaintext in the images may have some by a later policy. Nothing says
   * which policies a deleted one has had.
   */
  private static void listOutdated(MetadataEdit tx, Rows restored) {
    for (StreamInfo then : restored.all(StreamInfo.TABLE)) {
      StreamInfo now = StreamInfo.withId(tx, then.id());
      if (then.isOwn() || (now != null && now.oldestGeneration() == then.oldestGeneration())) {
        continue;
      }
      for (StreamOnDisk holding :
          restored.withPrefix(StreamOnDisk.TABLE, PlaintextCopy.prefixOf(then.id()))) {
        NodeInfo node = NodeInfo.find(tx, holding.node());
        if (node != null && holding.disk().equals(node.disk())) {
          Placements.listRetired(tx, then, node, holding.disk());
        }
      }
    }
  }
}
