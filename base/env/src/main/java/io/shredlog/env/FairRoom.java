package io.shredlog.env;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shares a room among clients. Owners that hold least go first, and otherwise claims are granted in
 * order. No owner gets more than half, and one that is waiting for its own half holds up nobody
 * else. Thread-safe.
 */
public final class FairRoom {
  private static final class Owner {
    final Object name;
    final SequencedSet<Claim> waiting = new LinkedHashSet<>();
    long heldBytes;

    Owner(Object name) {
      this.name = name;
    }
  }

  /** It must be closed, whether or not it was granted. */
  public final class Claim implements AutoCloseable {
    private final Owner owner;
    private final long number = claims++;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();
    private long bytes;

    private Claim(Owner owner, long bytes) {
      this.owner = owner;
      this.bytes = bytes;
    }

    public CompletableFuture<Void> granted() {
      return granted;
    }

    /** Gives back what it has beyond so many bytes. One that is still waiting gives up. */
    public void keep(long keptBytes) {
      change(
          owner,
          () -> {
            bytes = owner.waiting.remove(this) ? 0 : bytes;
            long spare = Math.max(0, bytes - keptBytes);
            bytes -= spare;
            owner.heldBytes -= spare;
            room.giveBack(spare);
          });
      grant();
    }

    @Override
    public void close() {
      keep(0);
    }
  }

  private final Room room;
  private final Map<Object, Owner> owners = new HashMap<>();

  /** The owners that wait. One is taken out while it changes. */
  private final NavigableSet<Owner> inTurn =
      new TreeSet<>(
          Comparator.comparingLong((Owner owner) -> owner.heldBytes)
              .thenComparingLong(owner -> owner.waiting.getFirst().number));

  private long claims;

  public FairRoom(Room room) {
    this.room = room;
  }

  /** Asks for a positive number of bytes. */
  public Claim claim(Object owner, long bytes) {
    Claim claim = enqueue(owner, bytes);
    grant();
    return claim;
  }

  /** Nothing announces that other uses have let go of the heap, so waiters call it now and then. */
  public void grant() {
    for (Claim next = takeTurn(); next != null; next = takeTurn()) {
      next.granted.complete(null);
    }
  }

  /** Whether any claim is waiting. */
  public synchronized boolean isWanted() {
    return !inTurn.isEmpty();
  }

  private synchronized Claim enqueue(Object name, long bytes) {
    Owner owner = owners.computeIfAbsent(name, Owner::new);
    var claim = new Claim(owner, bytes);
    change(owner, () -> owner.waiting.add(claim));
    return claim;
  }

  private synchronized @Nullable Claim takeTurn() {
    for (Owner owner : inTurn) {
      Claim claim = owner.waiting.getFirst();
      if (owner.heldBytes == 0 || owner.heldBytes + claim.bytes <= room.limitBytes() / 2) {
        if (!room.take(claim.bytes)) {
          return null;
        }
        change(owner, () -> owner.heldBytes += owner.waiting.removeFirst().bytes);
        return claim;
      }
    }
    return null;
  }

  private synchronized void change(Owner owner, Runnable change) {
    if (!owner.waiting.isEmpty()) {
      inTurn.remove(owner);
    }
    change.run();
    if (!owner.waiting.isEmpty()) {
      inTurn.add(owner);
    } else if (owner.heldBytes == 0) {
      owners.remove(owner.name, owner);
    }
  }
}
