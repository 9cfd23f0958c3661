package io.shredlog.migration.audit;

import io.shredlog.log.EventPage;
import io.shredlog.log.View;
import io.shredlog.migration.api.Opened;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Repeat;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Opens and counts events from the marker on. Its steps run one after another. */
final class LiveCheck {
  private final Side side;
  private final Map<String, long[]> counts = new TreeMap<>();
  private long firstUnopenable = -1;

  LiveCheck(Comparison.Extent extent, EventPage page) {
    side = new Side(extent, new View(extent.generation(), true, true), page);
  }

  CompletableFuture<Auditor.LiveVerdict> run(Env env) {
    return Repeat.on(env.threads().bulk(), this::step)
        .thenApply(
            _ ->
                new Auditor.LiveVerdict(
                    counts.entrySet().stream()
                        .map(type -> new Opened(type.getKey(), type.getValue()[0]))
                        .toList(),
                    firstUnopenable));
  }

  private CompletableFuture<Boolean> step() {
    for (; !side.needsPage(); side.advance()) {
      if (side.offset() == Side.END) {
        return Repeat.STOP;
      }
      if (!side.isUnopenable()) {
        counts.computeIfAbsent(side.type(), _ -> new long[1])[0]++;
      } else if (firstUnopenable < 0) {
        firstUnopenable = side.offset();
      }
    }
    return side.readPage().thenApply(_ -> true);
  }
}
