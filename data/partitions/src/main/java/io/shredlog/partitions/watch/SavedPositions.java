package io.shredlog.partitions.watch;

import io.shredlog.env.Codec;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import io.shredlog.partitions.replica.LocalPartition;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps consumers' positions on this node's disk, so that one which has stopped is still watched
 * after every replica has restarted. They may be some seconds old, and losing them costs only that.
 */
final class SavedPositions {
  /** One partition's, by consumer: where each is, and where it began to fetch. */
  record Known(Map<String, Long> positions, Map<String, Long> began) {
    static final Known NONE = new Known(Map.of(), Map.of());
  }

  /** By the partition's group, and then by consumer. Release 0.3.0 saved only the positions. */
  private record Saved(
      Map<String, Map<String, Long>> positions, @Nullable Map<String, Map<String, Long>> began) {}

  private static final StoredFormat<Saved> FORMAT =
      new StoredFormat<>("CPOS", 1, Codec.cbor(Saved.class));
  private static final String PATH = "consumer-positions";

  /** By then every replica that is still this node's has opened. */
  private static final Duration UNCLAIMED_LAST = Duration.ofMinutes(30);

  private final Env env;
  private final long startedAtNanos;
  private final Map<String, Known> unclaimed = new ConcurrentHashMap<>();
  private volatile Saved written = new Saved(Map.of(), Map.of());
  private CompletableFuture<?> busy;

  SavedPositions(Env env) {
    this.env = env;
    startedAtNanos = env.clock().nanos();
    busy = env.threads().disk().run(this::load);
  }

  private void load() {
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(this::offer);
    } catch (StoredFormat.DamagedException _) {
      // The other replicas have them too, and the next save replaces the file.
    }
  }

  private void offer(Saved saved) {
    Map<String, Map<String, Long>> began = Objects.requireNonNullElse(saved.began(), Map.of());
    saved
        .positions()
        .forEach((key, at) -> unclaimed.put(key, new Known(at, began.getOrDefault(key, Map.of()))));
  }

  /** What an earlier run saved of a partition. It is given once. */
  Known claim(LocalPartition partition) {
    Known saved = unclaimed.isEmpty() ? null : unclaimed.remove(keyOf(partition));
    return saved == null ? Known.NONE : saved;
  }

  static String keyOf(LocalPartition partition) {
    return partition.replica().id().name();
  }

  /**
   * Saves these, by {@link #keyOf}, if they have changed. After a failure the next call tries
   * again.
   */
  void save(Map<String, Known> positions) {
    if (env.clock().nanos() - startedAtNanos > UNCLAIMED_LAST.toNanos()) {
      unclaimed.clear();
    }
    var all = new TreeMap<>(unclaimed);
    all.putAll(positions);
    var at = new TreeMap<String, Map<String, Long>>();
    var began = new TreeMap<String, Map<String, Long>>();
    all.forEach(
        (key, known) -> {
          at.put(key, known.positions());
          began.put(key, known.began());
        });
    var saved = new Saved(at, began);
    if (busy.isDone() && !saved.equals(written)) {
      busy = env.threads().disk().run(() -> write(saved));
    }
  }

  private void write(Saved saved) {
    try {
      FORMAT.write(env.disk(), PATH, saved);
      written = saved;
    } catch (DiskFullException _) {
      // Appends have the first claim on the space.
    }
  }
}
