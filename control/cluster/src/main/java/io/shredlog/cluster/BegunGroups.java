package io.shredlog.cluster;

import io.shredlog.env.Futures;
import io.shredlog.env.Release;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The groups to which the cluster has given a stream's end as their first position. A takeover from
 * an earlier backup lacks those positions, and must not let them begin afresh.
 */
public record BegunGroups(List<String> groups) {
  /** By stream id. */
  public static final Table<BegunGroups> TABLE = new Table<>("begun-groups", BegunGroups.class);

  private static final int MOST_GROUPS = 100;
  private static final int LONGEST_GROUP = 1000;
  private static final Duration WAIT = Duration.ofMillis(500);

  /** The latest, oldest first. */
  public static List<String> of(Rows rows, String streamId) {
    BegunGroups row = rows.get(TABLE, streamId);
    return row == null ? List.of() : row.groups;
  }

  /** It waits only a moment and never fails, since reads go on without the controller. */
  public static CompletableFuture<Void> note(NodeContext node, StreamInfo stream, String group) {
    Metadata metadata = node.metadata();
    if (group.length() > LONGEST_GROUP
        || of(metadata.image(), stream.id()).contains(group)
        || !Releases.allows(metadata.image(), Release.V0_5)) {
      return Futures.done();
    }
    var saved =
        metadata
            .update(tx -> add(tx, stream.id(), group))
            .thenCompose(_ -> metadata.awaitSavedByKeepers());
    return node.env().threads().sharedLoop().within(WAIT, saved, "").exceptionally(_ -> null);
  }

  private static void add(MetadataEdit tx, String streamId, String group) {
    List<String> before = of(tx, streamId);
    if (!before.contains(group) && StreamInfo.withId(tx, streamId) != null) {
      var kept = before.stream().skip(Math.max(0, before.size() + 1 - MOST_GROUPS));
      tx.put(TABLE, streamId, new BegunGroups(Stream.concat(kept, Stream.of(group)).toList()));
    }
  }
}
