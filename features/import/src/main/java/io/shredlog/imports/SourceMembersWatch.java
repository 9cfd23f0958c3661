package io.shredlog.imports;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Recipients;
import java.util.Set;

/**
 * Finds the groups whose members read the topic at the source, whether or not they commit. They are
 * given its personal data and, after promotion, none of its new events.
 */
record SourceMembersWatch(NodeContext node, SourceTopic source, LedPartitions led)
    implements ImportTask {

  @Override
  public void step() throws InterruptedException {
    if (led.now().containsKey(0)) {
      Import row = led.row();
      Set<String> reading = source.withMembersOnTheTopic(source.groups());
      var _ =
          Recipients.noteSourceReaders(node.metadata(), String.valueOf(row.streamId()), reading);
      if (row.finalOffsets() != null) {
        reading.forEach(
            group -> StrandedGroups.raise(node, StrandedGroups.alarm(row.stream(), group)));
      }
    }
    Thread.sleep(StrandedGroups.LOOK_EVERY);
  }

  @Override
  public void reset() {}
}
