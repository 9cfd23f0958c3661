package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.core.CommittedEntries.Mark;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves, now and then and in one file, how far each of a node's replicas is committed. Raft needs
 * none of it: it lets a replica that has restarted notice a leader that lacks committed entries,
 * and lets a recovery drop those that it abandoned. Thread-safe.
 */
final class CommitMarks {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final String PATH = "committed-entries";
  private static final StoredFormat<Marks> FORMAT =
      new StoredFormat<>("SLCE", 1, Codec.cbor(Marks.class));

  record Marks(Map<String, Mark> groups, @Nullable Map<String, Mark> abandoned) {}

  private final Env env;
  private final Consumer<CommitMarks> collect;
  private final Map<String, Mark> marks = new ConcurrentHashMap<>();
  private final Map<String, Mark> abandoned = new ConcurrentHashMap<>();
  private volatile boolean changed;
  private volatile boolean closed;

  /** Blocks on the disk. Before each save, the marks are collected on the Raft loop. */
  CommitMarks(Env env, Consumer<CommitMarks> collect) {
    this.env = env;
    this.collect = collect;
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(this::recall);
    } catch (DamagedException _) {
      changed = true;
    }
    saveLater();
  }

  Mark of(String group) {
    return marks.getOrDefault(group, Mark.NONE);
  }

  Mark abandonedBy(String group) {
    return abandoned.getOrDefault(group, Mark.NONE);
  }

  void set(String group, Mark mark, Mark firstAbandoned) {
    boolean same = firstAbandoned.equals(abandonedBy(group));
    abandoned.compute(group, (_, _) -> firstAbandoned.equals(Mark.NONE) ? null : firstAbandoned);
    if (!mark.equals(marks.put(group, mark)) || !same) {
      changed = true;
    }
  }

  void forget(String group) {
    marks.remove(group);
    abandoned.remove(group);
    changed = true;
  }

  void close() {
    closed = true;
  }

  private void recall(Marks stored) {
    marks.putAll(stored.groups());
    abandoned.putAll(Objects.requireNonNullElse(stored.abandoned(), Map.of()));
  }

  private void saveLater() {
    env.threads()
        .raftLoop()
        .after(
            PERIOD,
            () -> {
              collect.accept(this);
              env.threads().disk().run(this::save).whenComplete((_, error) -> saved(error));
            });
  }

  private void save() {
    if (changed && !closed) {
      changed = false;
      FORMAT.write(env.disk(), PATH, new Marks(new TreeMap<>(marks), new TreeMap<>(abandoned)));
    }
  }

  private void saved(@Nullable Throwable error) {
    if (error != null) {
      changed = true;
    }
    saveLater();
  }
}
