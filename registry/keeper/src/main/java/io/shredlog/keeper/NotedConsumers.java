package io.shredlog.keeper;

import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What receipts must say of consumers, and only the ledger knows. Thread-safe. */
public record NotedConsumers(Ledger ledger) {
  /** No cluster has that id. */
  private static final String SERVED = Ledger.REVOCATION_NOTES + "served/";

  private static final String MISSED = "missed-notices/";
  private static final byte[] PRESENT = {1};
  private static final Codec<Span> SPAN = Codec.cbor(Span.class);

  /** The ledger's positions after one, and through another. */
  public record Span(long after, long through) {
    public boolean overlaps(Span other) {
      return after < other.through && other.after < through;
    }

    /** The least span that has both. */
    public Span and(Span other) {
      return new Span(Math.min(after, other.after), Math.max(through, other.through));
    }
  }

  /** Notes a consumer that is about to be given personal data. */
  public CompletableFuture<Void> noteServed(String name) {
    return ledger.note(SERVED + name, PRESENT);
  }

  public CompletableFuture<Set<String>> served() {
    return byName(SERVED).thenApply(Map::keySet);
  }

  /** For one that is now noted among the cluster's own recipients. */
  public CompletableFuture<Void> dropServed(String name) {
    return ledger.note(SERVED + name, new byte[0]);
  }

  /** Replaces the span in which ids expired before the consumer had read them. */
  public CompletableFuture<Void> noteMissed(String name, Span span) {
    return ledger.note(MISSED + name, SPAN.encode(span));
  }

  public CompletableFuture<Map<String, Span>> missed() {
    return byName(MISSED)
        .thenApply(
            notes -> {
              Map<String, Span> spans = new TreeMap<>();
              notes.forEach((name, note) -> spans.put(name, SPAN.decode(note)));
              return spans;
            });
  }

  /** Deletes both of a consumer's notes, and says whether it had either. */
  public CompletableFuture<Boolean> forget(String name) {
    List<CompletableFuture<Boolean>> found =
        Stream.of(SERVED + name, MISSED + name).map(this::delete).toList();
    return Futures.all(found).thenApply(each -> each.contains(true));
  }

  private CompletableFuture<Boolean> delete(String note) {
    return ledger
        .notes(note)
        .thenCompose(
            there ->
                there.containsKey(note)
                    ? ledger.note(note, new byte[0]).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<SortedMap<String, byte[]>> byName(String prefix) {
    return ledger
        .notes(prefix)
        .thenApply(
            notes -> {
              SortedMap<String, byte[]> named = new TreeMap<>();
              notes.forEach((name, note) -> named.put(name.substring(prefix.length()), note));
              return named;
            });
  }
}
