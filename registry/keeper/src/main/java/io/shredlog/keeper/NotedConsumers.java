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
  private static final String TOLD = "told-notices/";
  private static final Codec<Told> TOLD_NOTE = Codec.cbor(Told.class);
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

  /**
   * What a consumer can know of people whose ids have expired, and whose kept values it could still
   * read.
   *
   * @param after it has been there at the expiry of every id after this position
   * @param purgedThrough it has no values of the keys that were destroyed through this position
   */
  public record Told(long after, long purgedThrough) {
    public static final Told NOTHING = new Told(Long.MAX_VALUE, 0);
  }

  public CompletableFuture<Void> noteTold(String name, Told told) {
    return ledger.note(
        TOLD + name, told.equals(Told.NOTHING) ? new byte[0] : TOLD_NOTE.encode(told));
  }

  public CompletableFuture<Map<String, Told>> told() {
    return decoded(TOLD, TOLD_NOTE);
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
    return decoded(MISSED, SPAN);
  }

  private <T> CompletableFuture<Map<String, T>> decoded(String prefix, Codec<T> codec) {
    return byName(prefix)
        .thenApply(
            notes -> {
              Map<String, T> all = new TreeMap<>();
              notes.forEach((name, note) -> all.put(name, codec.decode(note)));
              return all;
            });
  }

  /**
   * Notes that a consumer has rebuilt its copy. That has whatever is still kept, also of the people
   * whose ids it missed, so call this before {@link #forget}.
   */
  public CompletableFuture<Void> noteRebuilt(String name) {
    return ledger
        .keyDestroyedThrough()
        .thenCompose(
            through ->
                told()
                    .thenCombine(
                        missed(),
                        (told, missed) ->
                            new Told(
                                Math.max(
                                    told.getOrDefault(name, Told.NOTHING).after,
                                    missed.getOrDefault(name, new Span(0, 0)).through),
                                through)))
        .thenCompose(told -> noteTold(name, told));
  }

  /** Deletes the notes of what a consumer was served and missed, and says whether it had either. */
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
