package io.shredlog.partitions.fetch;

import io.shredlog.partitions.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the hindmost reader of each view of a partition stood at one moment. So one that lags keeps
 * only what it will read itself.
 */
final class HindmostReaders {
  private record Kind(View view, boolean inHistory) {}

  private final Map<Kind, Long> positions = new HashMap<>();
  private final long historyEnd;

  /** Of the readers that are connected, and have fetched since a time. */
  HindmostReaders(List<ConsumerProgress> readers, long sinceNanos, long historyEnd) {
    this.historyEnd = historyEnd;
    for (ConsumerProgress reader : readers) {
      long position = reader.positionIfReadingSince(sinceNanos);
      View view = reader.view;
      if (position >= 0 && view != null) {
        positions.merge(new Kind(view, position < historyEnd), position, Math::min);
      }
    }
  }

  /** The views that have yet to pass a page. A reader of history would not reach the tail's. */
  List<View> before(OpenedPage page) {
    List<View> views = new ArrayList<>();
    positions.forEach(
        (kind, position) -> {
          if (position < page.endOffset && (!kind.inHistory || page.baseOffset < historyEnd)) {
            views.add(kind.view);
          }
        });
    return views;
  }
}
