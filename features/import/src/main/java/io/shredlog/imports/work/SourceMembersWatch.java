package io.shredlog.imports.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.StrandedGroups;
import io.shredlog.imports.source.Source;
import java.util.List;
import java.util.Set;

/**
 * Finds the groups whose members read a topic at the source, whether or not they commit. They are
 * given its personal data and, after promotion, none of its new events.
 */
record SourceMembersWatch(NodeContext node, Source source, LedPartitions led)
    implements ImportTask {

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    List<Import> rows = led.firstOf();
    if (!rows.isEmpty()) {
      var assigned = source.groups().readersByTopic(source.groups().list());
      rows.forEach(row -> note(row, assigned.getOrDefault(row.topic(), Set.of())));
    }
    Thread.sleep(StrandedGroups.LOOK_EVERY);
  }

  private void note(Import row, Set<String> reading) {
    var _ = Recipients.noteSourceReaders(node.metadata(), String.valueOf(row.streamId()), reading);
    if (row.finalOffsets() != null) {
      reading.forEach(
          group -> StrandedGroups.raise(node, StrandedGroups.alarm(row.stream(), group)));
    }
  }
}
