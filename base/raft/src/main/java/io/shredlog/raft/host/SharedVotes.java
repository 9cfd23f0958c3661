package io.shredlog.raft.host;

import io.shredlog.env.Codec;
import io.shredlog.env.Env;
import io.shredlog.env.StoredFormat;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.core.VoteRecord;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest votes of a node's many groups, in one file, so that those cast together share a sync.
 * Thread-safe. Locks are taken in the order {@code writing}, {@code this}.
 */
final class SharedVotes {
  static final String PATH = "votes";

  private static final Logger LOG = LoggerFactory.getLogger(SharedVotes.class);
  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("SLVS", 1, Codec.cbor(Stored.class));

  /** By group name. */
  record Stored(Map<String, VoteRecord> votes) {}

  private record Request(GroupId group, VoteRecord vote, CompletableFuture<Void> saved) {}

  private final Env env;
  private final Object writing = new Object();
  private volatile Map<String, VoteRecord> saved;
  private List<Request> queue = new ArrayList<>();
  private List<GroupId> deleted = new ArrayList<>();
  private boolean writerRunning;

  /** Blocks on the disk. */
  SharedVotes(Env env) {
    this.env = env;
    var found = new TreeMap<String, VoteRecord>();
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(stored -> found.putAll(stored.votes()));
    } catch (DamagedException damage) {
      LOG.warn("{} Its groups will not vote until they have caught up.", damage.getMessage());
    }
    if (!found.isEmpty()) {
      // A killed process may have left a rename that a power cut could still undo.
      env.disk().syncFolder("");
      found.keySet().retainAll(new HashSet<>(env.disk().list(GroupId.FOLDER)));
    }
    saved = found;
  }

  Optional<VoteRecord> find(GroupId group) {
    return Optional.ofNullable(saved.get(group.name()));
  }

  /** Completes, on a disk worker, once the vote is durable. */
  CompletableFuture<Void> save(GroupId group, VoteRecord vote) {
    var request = new Request(group, vote, new CompletableFuture<>());
    if (enqueue(request)) {
      env.threads().disk().execute(this::writeUntilIdle);
    }
    return request.saved();
  }

  /** Blocks on the disk. */
  void saveNow(GroupId group, VoteRecord vote) {
    synchronized (writing) {
      write(List.of(new Request(group, vote, new CompletableFuture<>())));
    }
  }

  /** Writes the file again if it is damaged or gone. Blocks on the disk. */
  void mend() {
    synchronized (writing) {
      if (!FORMAT.isIntact(env.disk(), PATH)) {
        LOG.warn("The file of votes is damaged, and is written again. Check the disk.");
        write(List.of());
      }
    }
  }

  /** The group's folder is gone, so the next write can leave it out. */
  synchronized void forget(GroupId group) {
    if (saved.containsKey(group.name())) {
      deleted.add(group);
    }
  }

  /** Gives whether a writer must be started. */
  private synchronized boolean enqueue(Request request) {
    queue.add(request);
    boolean idle = !writerRunning;
    writerRunning = true;
    return idle;
  }

  private synchronized List<Request> takeQueued() {
    List<Request> taken = queue;
    queue = new ArrayList<>();
    writerRunning = !taken.isEmpty();
    return taken;
  }

  private synchronized List<GroupId> takeDeleted() {
    List<GroupId> taken = deleted;
    deleted = new ArrayList<>();
    return taken;
  }

  private void writeUntilIdle() {
    for (List<Request> batch = takeQueued(); !batch.isEmpty(); batch = takeQueued()) {
      try {
        synchronized (writing) {
          write(batch);
        }
        batch.forEach(request -> request.saved().complete(null));
      } catch (UncheckedIOException e) {
        batch.forEach(request -> request.saved().completeExceptionally(e));
      }
    }
  }

  private void write(List<Request> batch) {
    var next = new TreeMap<>(saved);
    takeDeleted().forEach(group -> next.remove(group.name()));
    batch.forEach(request -> next.put(request.group().name(), request.vote()));
    FORMAT.write(env.disk(), PATH, new Stored(next));
    saved = next;
  }
}
