package io.shredlog.kafka.events;

import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partitions;
import io.shredlog.records.BatchHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps from consumers what an import can't vouch for yet. They are shown a log that goes on, and
 * get no events of it, so every client waits there.
 */
record Withholding(Partitions partitions, FetchApi.Sources sources, Loop loop) {
  /** A client that gets nothing asks again at once. */
  private static final Duration PAUSE = Duration.ofMillis(50);

  CompletableFuture<Fetch.Answer> fetch(Fetch fetch) {
    if (fetch.wants().stream().noneMatch(want -> sources.feed(want.partition().stream()))) {
      return partitions.fetch(fetch);
    }
    List<Fetch.Want> served =
        fetch.wants().stream()
            .filter(want -> want.offset() < sources.servedBelow(want.partition()))
            .toList();
    boolean isHeld =
        served.stream().allMatch(want -> sources.servedBelow(want.partition()) < Long.MAX_VALUE);
    var rest =
        new Fetch(
            fetch.reader(),
            served,
            fetch.minBytes(),
            fetch.maxBytes(),
            fetch.maxWait(),
            fetch.gone());
    return (isHeld ? loop.sleep(PAUSE) : Futures.done())
        .thenCompose(_ -> partitions.fetch(rest))
        .thenApply(answer -> new Limited(sources, fetch.wants(), served, answer));
  }

  /** It looks at the limits again, since a hole may have been loaded while the fetch waited. */
  private record Limited(
      FetchApi.Sources sources,
      List<Fetch.Want> wants,
      List<Fetch.Want> served,
      Fetch.Answer answer)
      implements Fetch.Answer {
    @Override
    public List<Fetch.Part> release() {
      List<Fetch.Part> fetched = answer.release();
      var parts = new ArrayList<Fetch.Part>();
      int next = 0;
      for (Fetch.Want want : wants) {
        boolean isServed = next < served.size() && served.get(next).equals(want);
        parts.add(
            isServed
                ? limited(fetched.get(next++))
                : new Fetch.Part(
                    want.partition(),
                    Outcome.OK,
                    -1,
                    want.offset() + 1,
                    want.offset() + 1,
                    List.of()));
      }
      return parts;
    }

    private Fetch.Part limited(Fetch.Part part) {
      long limit = sources.servedBelow(part.partition());
      if (limit == Long.MAX_VALUE) {
        return part;
      }
      var batches =
          part.batches().stream()
              .takeWhile(batch -> BatchHeader.lastOffset(batch) < limit)
              .toList();
      return new Fetch.Part(
          part.partition(),
          part.outcome(),
          part.logStartOffset(),
          part.highWatermark(),
          part.highWatermark(),
          batches);
    }

    @Override
    public boolean stillValid() {
      return answer.stillValid();
    }
  }
}
