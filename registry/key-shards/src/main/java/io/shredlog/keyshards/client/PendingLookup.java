package io.shredlog.keyshards.client;

import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.keyshards.shard.LookupResults;
import io.shredlog.sealing.ids.KeyIds;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** One caller's look-up in one shard. Several share a {@link LookupRequest}. */
final class PendingLookup {
  private final KeyIds ids;
  private final long askedNanos;
  private final CompletableFuture<LookupResults> answers = new CompletableFuture<>();

  PendingLookup(KeyIds ids, long askedNanos) {
    this.ids = ids;
    this.askedNanos = askedNanos;
  }

  int size() {
    return ids.size();
  }

  long askedNanos() {
    return askedNanos;
  }

  CompletableFuture<LookupResults> answers() {
    return answers;
  }

  /** Takes the first ask, and as many more as fit in a question. */
  static List<PendingLookup> takeQuestion(Queue<PendingLookup> waiting) {
    var asks = new ArrayList<PendingLookup>();
    int people = 0;
    do {
      asks.add(waiting.remove());
      people += asks.getLast().size();
    } while (!waiting.isEmpty() && people + waiting.element().size() <= LookupRequest.MAX_IDS);
    return asks;
  }

  static int sizeOf(List<PendingLookup> asks) {
    return asks.stream().mapToInt(PendingLookup::size).sum();
  }

  static KeyIds idsOf(List<PendingLookup> asks) {
    var ids = LongBuffer.allocate(2 * sizeOf(asks));
    asks.forEach(ask -> ids.put(ask.ids.packed()));
    return new KeyIds(ids.array());
  }

  /** Gives each ask its part of the answers if that will do, and zeroes any that none takes. */
  static void answer(
      List<PendingLookup> asks,
      LookupResults all,
      BiPredicate<PendingLookup, LookupResults> willDo) {
    int first = 0;
    for (PendingLookup ask : asks) {
      LookupResults part = asks.size() == 1 ? all : all.take(first, ask.size());
      if (!willDo.test(ask, part) || !ask.answers.complete(part)) {
        part.wipe();
      }
      first += ask.size();
    }
  }
}
