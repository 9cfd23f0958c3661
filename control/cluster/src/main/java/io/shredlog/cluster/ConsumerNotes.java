package io.shredlog.cluster;

import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a consumer have personal data only once the ledger has its name, so that no crash, takeover
 * or drill leaves it out of a receipt. Thread-safe.
 *
 * <p>The metadata marks the names that the ledger has, so those need no call. Any other is noted by
 * the node that it fetches from, which needs the keepers but not the controller.
 */
public final class ConsumerNotes {
  /** A consumer that stays unmarked, as on a drill, is noted again this often. */
  private static final Duration RENEW_EVERY = Duration.ofMinutes(1);

  private static final Duration RETRY = Duration.ofSeconds(1);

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

  private final Loop loop;
  private volatile @Nullable Function<Reader, CompletableFuture<?>> writer;

  // This node's own notes, since the last renewal and before it.
  private volatile Map<Reader, CompletableFuture<Void>> recent = new ConcurrentHashMap<>();
  private volatile Map<Reader, CompletableFuture<Void>> older = new ConcurrentHashMap<>();

  public ConsumerNotes(Loop loop) {
    this.loop = loop;
  }

  /** Sets how a reader gets into the ledger. Until then nobody waits. */
  public void noteBy(Function<Reader, CompletableFuture<?>> write) {
    writer = write;
    loop.every(
        RENEW_EVERY,
        () -> {
          older = recent;
          recent = new ConcurrentHashMap<>();
        });
  }

  /** Whether the reader may be served with no word from the ledger. */
  public boolean isSettled(Rows rows, Reader reader) {
    return writer == null
        || rows.get(MARKS, reader.key()) != null
        || !Releases.allows(rows, Release.V0_4);
  }

  /**
   * Completes once the ledger has a reader that is not {@link #isSettled}. If that fails it never
   * completes, and a later call tries again.
   */
  public CompletableFuture<Void> note(Reader reader) {
    Map<Reader, CompletableFuture<Void>> notes = recent;
    CompletableFuture<Void> noted = notes.computeIfAbsent(reader, _ -> begin(reader, notes));
    CompletableFuture<Void> before = older.get(reader);
    return before != null && before.isDone() ? before : noted;
  }

  /** Whether this node serves anyone by a note of its own. */
  public boolean remembersAny() {
    return !recent.isEmpty() || !older.isEmpty();
  }

  /** Has those readers noted afresh before they are next served. */
  public void forget(Predicate<Reader> lacked) {
    for (Map<Reader, CompletableFuture<Void>> notes : List.of(older, recent)) {
      notes.entrySet().removeIf(note -> note.getValue().isDone() && lacked.test(note.getKey()));
    }
  }

  private CompletableFuture<Void> begin(Reader reader, Map<Reader, CompletableFuture<Void>> notes) {
    var noted = new CompletableFuture<Void>();
    Runnable write =
        () ->
            loop.when(
                Objects.requireNonNull(writer).apply(reader),
                _ -> noted.complete(null),
                _ -> loop.after(RETRY, () -> notes.remove(reader)));
    RequestScope.apart(() -> loop.execute(write));
    return noted;
  }

  /** Marks these readers, which the ledger must have, and no others. */
  public static void markOnly(MetadataEdit tx, Set<Reader> noted) {
    Set<Reader> marked = Set.copyOf(tx.all(MARKS));
    tx.all(MARKS).stream()
        .filter(reader -> !noted.contains(reader))
        .forEach(reader -> tx.delete(MARKS, reader.key()));
    noted.stream()
        .filter(reader -> !marked.contains(reader))
        .forEach(reader -> tx.put(MARKS, reader.key(), reader));
  }
}
