package io.shredlog.log.replica;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.log.PartitionHistory;
import io.shredlog.log.PartitionState;
import io.shredlog.storage.Layout;
import io.shredlog.storage.Span;
import java.util.List;
import java.util.Optional;

/** Decides how much of a partition has outlived its stream's retention. It drops whole files. */
final class Retention {
  private Retention() {}

  /** The trim that is due, if any. */
  static Optional<Control.Trim> due(
      StreamInfo stream,
      Applied applied,
      List<Span> files,
      PartitionHistory history,
      long nowMillis) {
    PartitionState state = applied.state();
    boolean limited = stream.retentionMillis() > 0 || stream.retentionBytes() > 0;
    if (!limited || stream.migrating() || state.migrating()) {
      return Optional.empty();
    }
    long cutoff = stream.retentionMillis() > 0 ? nowMillis - stream.retentionMillis() : Layout.NONE;
    long limit = stream.retentionBytes() > 0 ? stream.retentionBytes() : Long.MAX_VALUE;
    long marker = state.marker(state.generation());
    long offset = state.startOffset();
    if (offset < marker && cutoff != Layout.NONE) {
      offset = Math.clamp(history.offsetNear(state.generation(), cutoff), offset, marker);
    }
    long index = applied.keepFrom();
    long bytes = files.stream().mapToLong(Span::bytes).sum();
    for (Span file : files) {
      bytes -= file.bytes();
      boolean expired = offset >= marker && file.maxTime() < cutoff;
      if (file.lastIndex() > applied.index() || !(expired || bytes >= limit)) {
        break;
      }
      offset = Math.max(offset, file.endOffset());
      index = file.lastIndex() + 1;
    }
    return offset > state.startOffset()
        ? Optional.of(new Control.Trim(offset, index, offset == state.endOffset()))
        : Optional.empty();
  }
}
