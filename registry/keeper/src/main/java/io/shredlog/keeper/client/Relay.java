package io.shredlog.keeper.client;

import static io.shredlog.keeper.ErasureEntries.LONGS_EACH;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.topology.RelayTree;
import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerCalls.Range;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gets a node its erasure entries. In a large cluster only the first few nodes ask the keepers, and
 * each passes them on to as many more. Erasure entries are committed facts, so a relay can cost
 * time but never safety, and a node that doubts its relay asks the keepers itself.
 */
final class Relay {

  private static final int MOST_KEPT = 400_000;
  private static final int MOST_BATCHES = 256;
  private static final Duration LONG_POLL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final long SHUN_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAY_LAG_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Method<Range, ErasureEntries> PASS_ON =
      new Method<>("ledger.relay", Method.Lane.LIVE, Codec.cbor(Range.class), ErasureEntries.CODEC);

  private final Env env;
  private final Loop loop;
  private final LedgerClient ledger;
  // Invariant: each batch begins where the last one ends.
  private final ArrayDeque<ErasureEntries> recent = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private long nodesVersion;
  private @Nullable NodeId parent;
  private boolean hasChildren;
  private long shunnedUntilNanos;
  private long knownEnd;
  private long lastCurrentAtNanos;

  Relay(Env env, LedgerClient ledger) {
    this.env = env;
    this.loop = env.threads().controlLoop();
    this.ledger = ledger;
    this.shunnedUntilNanos = env.clock().nanos();
    this.lastCurrentAtNanos = shunnedUntilNanos;
  }

  /** Takes this node's place among the cluster's relays. */
  void join(Metadata metadata) {
    metadata.watch(loop, this::findPlace);
    env.rpc().serve(PASS_ON, (_, range) -> loop.compose(() -> passOn(range.after())));
  }

  /** On the control loop: the keepers say that the ledger reaches this far. */
  void heardOfEnd(long end) {
    knownEnd = Math.max(knownEnd, end);
  }

  /** The next erasure entries after a position; or none, after a wait. */
  CompletableFuture<ErasureEntries> after(long position) {
    return loop.compose(() -> fetch(position)).thenApplyAsync(this::keep, loop);
  }

  private CompletableFuture<ErasureEntries> fetch(long position) {
    var range = new Range(position, Long.MAX_VALUE, true);
    long now = env.clock().nanos();
    if (position >= knownEnd) {
      lastCurrentAtNanos = now;
    } else if (now - lastCurrentAtNanos > MAY_LAG_NANOS) {
      shun();
    }
    if (parent == null || now - shunnedUntilNanos < 0) {
      return ledger.call(LedgerCalls.ERASURE_ENTRIES, range);
    }
    return env.rpc()
        .call(parent, PASS_ON, range, TIMEOUT)
        .exceptionallyComposeAsync(
            _ -> {
              shun();
              return ledger.call(LedgerCalls.ERASURE_ENTRIES, range);
            },
            loop);
  }

  private void shun() {
    shunnedUntilNanos = env.clock().nanos() + SHUN_NANOS;
  }

  private ErasureEntries keep(ErasureEntries batch) {
    if (batch.size() > 0) {
      lastCurrentAtNanos = env.clock().nanos();
      if (hasChildren) {
        if (!recent.isEmpty() && recent.getLast().through() != batch.after()) {
          recent.clear();
        }
        recent.add(batch);
        while (batch.through() - recent.getFirst().after() > MOST_KEPT
            || recent.size() > MOST_BATCHES) {
          recent.removeFirst();
        }
        while (!waiting.isEmpty()) {
          waiting.remove().complete(null);
        }
      }
    }
    return batch;
  }

  private CompletableFuture<ErasureEntries> passOn(long after) {
    if (!recent.isEmpty() && after < recent.getLast().through()) {
      return CompletableFuture.completedFuture(kept(after));
    }
    var woken = new CompletableFuture<Void>();
    waiting.add(woken);
    loop.after(
        LONG_POLL,
        () -> {
          woken.complete(null);
          waiting.removeIf(CompletableFuture::isDone);
        });
    return woken.thenApply(_ -> kept(after));
  }

  /**
   * As many as the keepers would give. With one batch an answer, a child whose round trip is longer
   * than the time between erasures would fall ever further behind.
   */
  private ErasureEntries kept(long after) {
    if (!recent.isEmpty() && after < recent.getFirst().after()) {
      throw Refusal.notFound("This relay does not have those tombstones.");
    }
    long end = recent.isEmpty() ? after : recent.getLast().through();
    long through = Math.clamp(end, after, after + LedgerCalls.ERASURE_ENTRIES_A_REPLY);
    long[] packed = new long[(int) (through - after) * LONGS_EACH];
    for (ErasureEntries batch : recent) {
      long from = Math.max(after, batch.after());
      long to = Math.min(through, batch.through());
      if (from < to) {
        System.arraycopy(
            batch.packed(),
            (int) (from - batch.after()) * LONGS_EACH,
            packed,
            (int) (from - after) * LONGS_EACH,
            (int) (to - from) * LONGS_EACH);
      }
    }
    return new ErasureEntries(after, through, packed);
  }

  private void findPlace(Image image) {
    if (image.versionOf(NodeInfo.TABLE) == nodesVersion) {
      return;
    }
    nodesVersion = image.versionOf(NodeInfo.TABLE);
    var place = RelayTree.of(env.self(), image.all(NodeInfo.TABLE));
    parent = place.parent();
    hasChildren = !place.children().isEmpty();
    if (!hasChildren) {
      recent.clear();
    }
  }
}
