package io.shredlog.partitions.append;

import io.shredlog.env.Room;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the log entries that a node's requests hold, from sealing to answer. They can be far
 * larger than the requests, since ciphertext doesn't compress. Nothing tells their size beforehand,
 * so the room is overfilled by as much as is sealed at once. Thread-safe.
 *
 * <p>A connection's requests enter the logs in order, so later ones could fill the room while they
 * wait for an earlier one that needs some. Half is therefore kept for requests that have none
 * before them. Those wait for no other, so that half always empties.
 */
final class EntryRoom {
  private final Room room;
  private final long leastRequestBytes;
  private final NavigableMap<Claim, CompletableFuture<Void>> waiting =
      new TreeMap<>(Comparator.comparingLong(claim -> claim.number));

  private long claims;
  private long foremostBytes;
  private long followingBytes;

  /** For each {@code leastRequestBytes} that are free, one waiting request is woken. */
  EntryRoom(Room room, long leastRequestBytes) {
    this.room = room;
    this.leastRequestBytes = leastRequestBytes;
  }

  /** For a request whose connection's earlier ones are all answered once the future completes. */
  synchronized Claim claim(CompletableFuture<?> earlier) {
    return new Claim(claims++, earlier);
  }

  /** One request's part of the room. It must be closed. */
  final class Claim {
    private final long number;
    private final CompletableFuture<?> earlier;
    private boolean foremost;
    private long bytes;

    private Claim(long number, CompletableFuture<?> earlier) {
      this.number = number;
      this.earlier = earlier;
    }

    /** Whether it may seal now. One that must be sealed again would wait for its own room. */
    boolean hasRoom() {
      synchronized (EntryRoom.this) {
        return bytes > 0 || (earlier.isDone() ? foremostBytes : followingBytes) < halfBytes();
      }
    }

    /** Completes when it is worth asking again. Nothing else may be held meanwhile. */
    CompletableFuture<?> awaitRoom() {
      synchronized (EntryRoom.this) {
        if (!earlier.isDone() || foremostBytes < halfBytes()) {
          return earlier;
        }
        return waiting.computeIfAbsent(this, _ -> new CompletableFuture<>());
      }
    }

    /** Counts entries that it has sealed. */
    void add(long entryBytes) {
      synchronized (EntryRoom.this) {
        count(-bytes);
        bytes += entryBytes;
        foremost = earlier.isDone();
        count(bytes);
      }
    }

    private void count(long change) {
      room.add(change);
      if (foremost) {
        foremostBytes += change;
      } else {
        followingBytes += change;
      }
    }

    void close() {
      synchronized (EntryRoom.this) {
        count(-bytes);
      }
      takeWoken().forEach(woken -> woken.complete(null));
    }
  }

  private synchronized List<CompletableFuture<Void>> takeWoken() {
    List<CompletableFuture<Void>> woken = new ArrayList<>();
    while (!waiting.isEmpty() && foremostBytes + woken.size() * leastRequestBytes < halfBytes()) {
      woken.add(waiting.pollFirstEntry().getValue());
    }
    return woken;
  }

  private long halfBytes() {
    return room.limitBytes() / 2;
  }
}
