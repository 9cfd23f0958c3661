package io.shredlog.cluster.metadata;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.NodeId;
import java.util.List;

/**
 * Marks a log node that was silent when a change was enforced. While its own image has the mark, it
 * renews its lease on the metadata only with the keepers, who can therefore tell when that has run
 * out. It removes the mark when it reaches the controller.
 */
record Absence(NodeId node) {
  private static final Table<Absence> TABLE = new Table<>("absences", Absence.class);

  static boolean isMarked(Rows rows, NodeId node) {
    return rows.get(TABLE, keyOf(node)) != null;
  }

  /** Whether the node has been marked without a break from that version on. */
  static boolean isMarkedSince(StoredImage image, NodeId node, long version) {
    return isMarked(image, node) && image.versionOf(TABLE.name(), keyOf(node)) <= version;
  }

  /** Also drops the marks of nodes that have left the cluster. */
  static void mark(MetadataEdit edit, List<NodeId> nodes) {
    edit.all(TABLE).stream()
        .filter(absence -> NodeInfo.find(edit, absence.node) == null)
        .forEach(absence -> clear(edit, absence.node));
    nodes.stream()
        .filter(node -> !isMarked(edit, node))
        .forEach(node -> edit.put(TABLE, keyOf(node), new Absence(node)));
  }

  static void clear(MetadataEdit edit, NodeId node) {
    if (isMarked(edit, node)) {
      edit.delete(TABLE, keyOf(node));
    }
  }

  private static String keyOf(NodeId node) {
    return Integer.toString(node.value());
  }
}
