package io.shredlog.migration.audit;

import io.shredlog.env.Env;
import io.shredlog.env.Repeat;
import io.shredlog.migration.api.Opened;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Decrypts and counts events from the boundary on. Their values are not put back in place, since
 * nobody reads them. Its steps run one after another.
 */
final class LiveCheck {
  private static final int PAGES_A_TASK = 8;

  private final SealedSide side;
  private final Map<String, long[]> counts = new HashMap<>();
  private long firstUnopenable = -1;

  LiveCheck(SealedSide side) {
    this.side = side;
  }

  CompletableFuture<Auditor.LiveVerdict> run(Env env) {
    return Repeat.inRuns(env.threads().bulk(), PAGES_A_TASK, this::step)
        .thenApply(
            _ ->
                new Auditor.LiveVerdict(
                    new TreeMap<>(counts)
                        .entrySet().stream()
                            .map(type -> new Opened(type.getKey(), type.getValue()[0]))
                            .toList(),
                    firstUnopenable));
  }

  private CompletableFuture<Boolean> step() {
    for (; !side.needsPage(); side.advance()) {
      if (side.offset() == Extent.END) {
        return Repeat.STOP;
      }
      if (side.page().unseal(side.event())) {
        counts.computeIfAbsent(side.type(), _ -> new long[1])[0]++;
      } else if (firstUnopenable < 0) {
        firstUnopenable = side.offset();
      }
    }
    return side.readPage().thenApply(_ -> true);
  }
}
