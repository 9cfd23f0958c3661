package io.shredlog.imports;

import io.shredlog.env.Errand;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * What this node has seen of groups that read imports, until the controller has it. Consumers don't
 * wait for that. Thread-safe.
 */
final class UnsavedReaders {
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final int MOST = 10_000;

  private record Sign(String groupKey, String what) {}

  private final Loop loop;
  private final Set<Sign> unsaved = ConcurrentHashMap.newKeySet();

  UnsavedReaders(Loop loop) {
    this.loop = loop;
  }

  /** By {@link Import#keyOf}. */
  boolean has(String groupKey) {
    return unsaved.stream().anyMatch(sign -> sign.groupKey.equals(groupKey));
  }

  /** Returns at once, and tries until it succeeds. {@code what} tells a group's signs apart. */
  void save(String groupKey, String what, Supplier<CompletableFuture<Void>> write) {
    var sign = new Sign(groupKey, what);
    if (unsaved.size() < MOST && unsaved.add(sign)) {
      Errand.apart(() -> attempt(sign, write));
    }
  }

  private void attempt(Sign sign, Supplier<CompletableFuture<Void>> write) {
    write
        .get()
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                unsaved.remove(sign);
              } else {
                loop.after(RETRY, () -> attempt(sign, write));
              }
            });
  }
}
