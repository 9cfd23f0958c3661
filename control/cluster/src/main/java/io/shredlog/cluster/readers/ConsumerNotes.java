package io.shredlog.cluster.readers;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Clock;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a consumer have personal data only once the ledger has its name, so that no crash, takeover
 * or drill leaves it out of a receipt. Thread-safe.
 *
 * <p>The metadata marks the names that the keepers have saved, so those need no call. Any other is
 * noted by the node that it fetches from, which needs the keepers but not the controller.
 */
public final class ConsumerNotes {
  /** A node goes by a note of its own for this long after it sent it. */
  private static final Duration TRUSTED_FOR = Duration.ofSeconds(3);

  /** No node goes by a note that was deleted this long ago, though its clock be slow. */
  public static final Duration FORGOTTEN_AFTER = TRUSTED_FOR.plusMillis(500);

  private static final Duration RENEW_AFTER = Duration.ofSeconds(1);

  /**
   * What the ledger must have before a consumer is served.
   *
   * @param sealedStreamId the stream that it reads sealed, or null if it is given personal data
   */
  public record Reader(String name, @Nullable String sealedStreamId) {
    private String key() {
      return sealedStreamId == null ? "/" + name : ConsumerInfo.keyOf(sealedStreamId, name);
    }
  }

  /** By {@link Reader#key}. */
  private static final Table<Reader> MARKS = new Table<>("noted-consumers", Reader.class);

  /** This node's latest try to note a reader, and when its last successful one runs out. */
  private static final class Own {
    private CompletableFuture<Void> noted = Futures.done();
    private long sentNanos;
    private long trustedUntilNanos;
    private boolean sending;

    Own(long nowNanos) {
      sentNanos = nowNanos - TRUSTED_FOR.toNanos();
      trustedUntilNanos = nowNanos;
    }
  }

  private final Loop loop;
  private final Map<Reader, Own> own = new HashMap<>();
  private volatile @Nullable Writer writer;

  private record Writer(Clock clock, Function<Reader, CompletableFuture<?>> write) {}

  public ConsumerNotes(Loop loop) {
    this.loop = loop;
  }

  /** Sets how a reader gets into the ledger. Until then nobody waits. */
  public void noteBy(Clock clock, Function<Reader, CompletableFuture<?>> write) {
    writer = new Writer(clock, write);
    loop.every(Duration.ofMinutes(1), () -> dropLapsed(clock.nanos()));
  }

  private synchronized void dropLapsed(long nowNanos) {
    own.values().removeIf(note -> !note.sending && nowNanos - note.trustedUntilNanos > 0);
  }

  /** Whether the reader may be served with no word from the ledger. */
  public boolean isSettled(Rows rows, Reader reader) {
    return writer == null || rows.get(MARKS, reader.key()) != null;
  }

  /**
   * Completes once the ledger has a reader that is not {@link #isSettled}. If that fails it never
   * completes, and a later call tries again.
   */
  public synchronized CompletableFuture<Void> note(Reader reader) {
    Writer by = Objects.requireNonNull(writer);
    long now = by.clock.nanos();
    Own note = own.computeIfAbsent(reader, _ -> new Own(now));
    if (!note.sending && now - note.sentNanos > RENEW_AFTER.toNanos()) {
      note.sending = true;
      note.sentNanos = now;
      note.noted = new CompletableFuture<>();
      Runnable write =
          () ->
              loop.when(by.write.apply(reader), _ -> trust(note).complete(null), _ -> giveUp(note));
      RequestScope.apart(() -> loop.execute(write));
    }
    return now - note.trustedUntilNanos < 0 ? Futures.done() : note.noted;
  }

  private synchronized CompletableFuture<Void> trust(Own note) {
    note.sending = false;
    note.trustedUntilNanos = note.sentNanos + TRUSTED_FOR.toNanos();
    return note.noted;
  }

  private synchronized void giveUp(Own note) {
    note.sending = false;
  }

  public static Set<Reader> marked(Rows rows) {
    return Set.copyOf(rows.all(MARKS));
  }

  /** Marks these readers, which the keepers must have saved, and no others. */
  public static void markOnly(MetadataEdit tx, Set<Reader> noted) {
    Set<Reader> marked = marked(tx);
    tx.all(MARKS).stream()
        .filter(reader -> !noted.contains(reader))
        .forEach(reader -> tx.delete(MARKS, reader.key()));
    noted.stream()
        .filter(reader -> !marked.contains(reader))
        .forEach(reader -> tx.put(MARKS, reader.key(), reader));
  }
}
