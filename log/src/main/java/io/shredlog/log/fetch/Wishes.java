package io.shredlog.log.fetch;

import io.shredlog.log.FetchCodec;
import io.shredlog.log.View;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What the readers of a partition's tail last asked for, which says what copies of its next page
 * will be wanted, and by how many. It belongs to the loop.
 */
final class Wishes {
  /**
   * Consumers with equal wishes are sent the same bytes.
   *
   * @param quick whether the consumer is in the quick lane
   */
  record Wish(View view, FetchCodec codec, boolean quick) {}

  private record Noted(Wish wish, long nanos) {}

  private final Map<String, Noted> byConsumer = new LinkedHashMap<>();
  private final Map<Wish, Integer> pacedCounts = new LinkedHashMap<>();
  private final Map<Wish, Integer> quickCounts = new LinkedHashMap<>();

  void note(String consumer, Wish wish, long nanos) {
    Noted before = byConsumer.put(consumer, new Noted(wish, nanos));
    if (before == null || !before.wish().equals(wish)) {
      counts(wish.quick()).merge(wish, 1, Integer::sum);
      if (before != null) {
        uncount(before.wish());
      }
    }
  }

  /** How many consumers in a lane have each wish. */
  Map<Wish, Integer> counts(boolean quick) {
    return quick ? quickCounts : pacedCounts;
  }

  void forgetBefore(long nanos) {
    for (var each = byConsumer.values().iterator(); each.hasNext(); ) {
      Noted noted = each.next();
      if (noted.nanos() < nanos) {
        each.remove();
        uncount(noted.wish());
      }
    }
  }

  private void uncount(Wish wish) {
    counts(wish.quick()).computeIfPresent(wish, (_, count) -> count == 1 ? null : count - 1);
  }
}
