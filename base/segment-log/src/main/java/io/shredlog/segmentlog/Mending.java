package io.shredlog.segmentlog;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.env.Workers;
import io.shredlog.raft.Entry;
import io.shredlog.raft.LogStore;
import io.shredlog.segmentlog.SegmentLog.StampedPeers;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a log's damaged files, and writes each again. One thread at a time reads back, or mends.
 */
final class Mending {
  private final SegmentLog log;

  /** By file id, which a rewrite changes. */
  private final Set<Long> damaged = ConcurrentHashMap.newKeySet();

  private volatile @Nullable StampedPeers own;
  private int tries;
  private long nextIndex;
  private long roundEndsAt = -1;

  Mending(SegmentLog log) {
    this.log = log;
  }

  void useOnly(StampedPeers peers) {
    own = peers;
  }

  void found(Span file) {
    damaged.add(file.fileId());
  }

  boolean isDue() {
    return !damaged.isEmpty();
  }

  /** A round ends where the log did when it began, or a busy log's never would. */
  long readBack(int maxBytes) {
    if (roundEndsAt < 0) {
      roundEndsAt = log.lastIndex();
      nextIndex = 0;
      log.mendStart();
    }
    long bytes = 0;
    while (bytes < maxBytes) {
      long from = Math.max(nextIndex, log.firstIndex());
      Span file = from > roundEndsAt ? null : log.spanAt(from);
      if (file == null) {
        roundEndsAt = -1;
        return 0;
      }
      nextIndex = file.lastIndex() + 1;
      if (from == file.firstIndex() && !log.isInPlace(file)) {
        found(file);
      }
      try {
        for (Entry entry : log.read(from, roundEndsAt, (int) (maxBytes - bytes))) {
          bytes += Frames.sizeOf(entry);
          nextIndex = entry.index() + 1;
        }
      } catch (DamagedException _) {
        // The read has noted it, and mending checks the rest of the file.
      }
    }
    return bytes;
  }

  /** Takes the files in turn, so that one which can't be mended holds up no other. */
  CompletableFuture<Void> mendOne(long firstNeeded, LogStore.Peers peers, Workers workers) {
    Set<Long> known = Set.copyOf(damaged);
    List<Span> files = log.spans().stream().filter(file -> known.contains(file.fileId())).toList();
    known.stream()
        .filter(id -> files.stream().noneMatch(file -> file.fileId() == id))
        .forEach(damaged::remove);
    if (files.isEmpty()) {
      return Futures.done();
    }
    Span file = files.get(Math.floorMod(tries++, files.size()));
    StampedPeers chosen = own;
    StampedPeers source = chosen != null ? chosen : (index, _) -> peers.read(index);
    return SegmentRewrite.run(
            workers,
            () -> log.rewrite(file.firstIndex(), file.stamp(), firstNeeded),
            rewrite -> intactEntries(rewrite, source))
        .thenRun(() -> damaged.remove(file.fileId()));
  }

  private CompletableFuture<List<Entry>> intactEntries(SegmentRewrite rewrite, StampedPeers peers) {
    long from = rewrite.nextIndex();
    try {
      return CompletableFuture.completedFuture(
          log.read(from, rewrite.lastIndex(), SegmentRewrite.PAGE_BYTES));
    } catch (DamagedException _) {
      // One entry at a time, so that a peer's own damage further on does not matter.
      return peers
          .read(from, rewrite.oldStamp())
          .thenApply(
              entries -> {
                if (entries.isEmpty() || entries.getFirst().term() != log.term(from)) {
                  throw Refusal.unavailable("No peer has that entry.");
                }
                return entries.subList(0, 1);
              });
    }
  }
}
