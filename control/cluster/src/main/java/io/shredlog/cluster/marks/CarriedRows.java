package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a feature keeps about a stream, as a backup carries it to a takeover. */
public interface CarriedRows {
  /** Nothing, or bytes that hold no secret. */
  byte @Nullable [] save(Rows rows, StreamInfo stream);

  /** It is done before the stream takes appends, and may be repeated. */
  void restore(MetadataEdit tx, byte[] saved);

  /**
   * As {@link #restore}, but only what keeps events from consumers: a drill has no sources.
   *
   * @param doubtedEnds each partition's end, if the bytes may not say all that was wrong below it
   */
  void restoreOnDrill(MetadataEdit tx, byte[] saved, List<Long> doubtedEnds);

  /**
   * As {@link #restore}, for a stream that may have been fed from a source when a release before
   * 0.3.0 backed it up, and saved nothing of that.
   *
   * @param source the description of the source's copy
   * @param startOffsets where each of the backup's partitions starts
   */
  void restoreUnsaved(MetadataEdit tx, StreamInfo stream, String source, List<Long> startOffsets);

  /** As {@link #restore}, for one of the old cluster's streams that a takeover has made empty. */
  void restoreEmpty(MetadataEdit tx, Rows old, StreamInfo last);

  /** Takes what needs no backup from the old cluster's last metadata, in a takeover's last edit. */
  void inherit(MetadataEdit tx, Rows old);

  /**
   * A takeover or a recovery of key shards gives up keys that events may be under. It may be
   * repeated.
   */
  void keysAreGivenUp(MetadataEdit tx);

  /** The keepers' secrets that the rows name, or will once they {@link #inherit} the old ones. */
  Set<String> secrets(Rows rows, Rows old);
}
