package io.shredlog.cluster;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * The purposes that a second migration is giving a stream. Until it ends, their values in the old
 * stream are under other keys, and would go with those whatever is kept.
 *
 * @param purposes each with the other purposes, if any, that its values had
 */
public record GainedPurposes(
    String stream, String streamId, int generation, Map<String, SortedSet<String>> purposes) {
  /** By the stream's name. */
  private static final Table<GainedPurposes> TABLE =
      new Table<>("gained-purposes", GainedPurposes.class);

  /** For a stream whose migration is given a policy. */
  public static void note(
      MetadataEdit tx, StreamInfo stream, Map<String, SortedSet<String>> purposes) {
    if (purposes.isEmpty()) {
      if (tx.get(TABLE, stream.name()) != null) {
        tx.delete(TABLE, stream.name());
      }
    } else {
      tx.put(
          TABLE,
          stream.name(),
          new GainedPurposes(stream.name(), stream.id(), stream.newestGeneration(), purposes));
    }
  }

  /** Those of the migrations that are under way. */
  public static List<GainedPurposes> underWay(Rows rows) {
    return rows.all(TABLE).stream()
        .filter(
            gained -> {
              StreamInfo now = rows.get(StreamInfo.TABLE, gained.stream);
              return now != null
                  && now.id().equals(gained.streamId)
                  && now.oldestGeneration() < gained.generation;
            })
        .toList();
  }
}
