package io.shredlog.kafka.wire;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The bytes that all connections' large requests may hold. Owners that hold least go first, and
 * otherwise they are granted in order. No owner gets more than half, and one that is waiting for
 * its own half holds up nobody else. Thread-safe.
 */
final class RequestMemory {
  /** One request's claim. It must be closed, whether or not it was granted. */
  final class Claim {
    private final Object owner;
    private final long bytes;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();

    private Claim(Object owner, long bytes) {
      this.owner = owner;
      this.bytes = bytes;
    }

    CompletableFuture<Void> granted() {
      return granted;
    }

    void close() {
      if (bytes > 0) {
        withdraw(this);
        grant();
      }
    }
  }

  // A connection waits for one request at a time, so the connection limit bounds these.
  private final Set<Claim> waiting = new LinkedHashSet<>();
  private final Map<Object, Long> heldByOwner = new HashMap<>();
  private final long shareBytes;
  private long freeBytes;

  RequestMemory(long bytes) {
    freeBytes = bytes;
    shareBytes = bytes / 2;
  }

  /** A small request is granted at once, and isn't counted. */
  Claim claim(Object owner, int requestBytes) {
    var claim = new Claim(owner, requestBytes <= Limits.SMALL_BYTES ? 0 : requestBytes);
    if (claim.bytes == 0) {
      claim.granted.complete(null);
      return claim;
    }
    synchronized (this) {
      waiting.add(claim);
    }
    grant();
    return claim;
  }

  private synchronized void withdraw(Claim claim) {
    if (!waiting.remove(claim)) {
      freeBytes += claim.bytes;
      heldByOwner.computeIfPresent(
          claim.owner, (_, held) -> held == claim.bytes ? null : held - claim.bytes);
    }
  }

  private void grant() {
    takeTurns().forEach(claim -> claim.granted.complete(null));
  }

  private synchronized List<Claim> takeTurns() {
    List<Claim> served = new ArrayList<>();
    Set<Object> overShare = new LinkedHashSet<>();
    List<Claim> inTurn = new ArrayList<>(waiting);
    inTurn.sort(Comparator.comparing(claim -> heldByOwner.getOrDefault(claim.owner, 0L)));
    for (Claim claim : inTurn) {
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
