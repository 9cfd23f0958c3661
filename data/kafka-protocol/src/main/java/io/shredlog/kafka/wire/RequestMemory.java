package io.shredlog.kafka.wire;

import io.shredlog.env.ByteAllowance;
import io.shredlog.env.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that all connections' large requests may hold. Owners that hold least go first, and
 * otherwise they are granted in order. No owner gets more than half, and one that is waiting for
 * its own half holds up nobody else. Small requests have a quarter as much again. Thread-safe.
 */
final class RequestMemory {
  /** About what a request under way takes besides its bytes. */
  private static final long OBJECT_BYTES = 4096;

  /** One request's claim. It must be closed, whether or not it was granted. */
  interface Claim {
    default CompletableFuture<Void> granted() {
      return Futures.done();
    }

    void close();
  }

  private final class Large implements Claim {
    private final Object owner;
    private final long bytes;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();

    private Large(Object owner, long bytes) {
      this.owner = owner;
      this.bytes = bytes;
    }

    @Override
    public CompletableFuture<Void> granted() {
      return granted;
    }

    @Override
    public void close() {
      withdraw(this);
      grant();
    }
  }

  // A connection waits for one request at a time, so the connection limit bounds these.
  private final Set<Large> waiting = new LinkedHashSet<>();
  private final Map<Object, Long> heldByOwner = new HashMap<>();
  private final ByteAllowance following;
  private final long shareBytes;
  private long freeBytes;

  RequestMemory(long bytes) {
    freeBytes = bytes;
    shareBytes = bytes / 2;
    following = new ByteAllowance(bytes / 4);
  }

  /**
   * For a small request that follows others on its connection. Null if there is no room: it then
   * waits only for those, since a connection's first is never counted.
   */
  @Nullable Claim claimFollowing(int requestBytes) {
    long bytes = requestBytes + OBJECT_BYTES;
    return following.take(bytes) ? () -> following.giveBack(bytes) : null;
  }

  /** A small request is granted at once, and isn't counted. */
  Claim claim(Object owner, int requestBytes) {
    if (requestBytes <= Limits.SMALL_BYTES) {
      return () -> {};
    }
    var claim = new Large(owner, requestBytes);
    synchronized (this) {
      waiting.add(claim);
    }
    grant();
    return claim;
  }

  private synchronized void withdraw(Large claim) {
    if (!waiting.remove(claim)) {
      freeBytes += claim.bytes;
      heldByOwner.computeIfPresent(
          claim.owner, (_, held) -> held == claim.bytes ? null : held - claim.bytes);
    }
  }

  private void grant() {
    takeTurns().forEach(claim -> claim.granted.complete(null));
  }

  private synchronized List<Large> takeTurns() {
    List<Large> served = new ArrayList<>();
    Set<Object> overShare = new LinkedHashSet<>();
    List<Large> inTurn = new ArrayList<>(waiting);
    inTurn.sort(Comparator.comparing(claim -> heldByOwner.getOrDefault(claim.owner, 0L)));
    for (Large claim : inTurn) {
      long held = heldByOwner.getOrDefault(claim.owner, 0L);
      if (overShare.contains(claim.owner) || (held > 0 && held + claim.bytes > shareBytes)) {
        overShare.add(claim.owner);
      } else if (claim.bytes > freeBytes) {
        break;
      } else {
        freeBytes -= claim.bytes;
        heldByOwner.put(claim.owner, held + claim.bytes);
        served.add(claim);
      }
    }
    served.forEach(waiting::remove);
    return served;
  }
}
