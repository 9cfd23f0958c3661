package io.shredlog.keyshards;

import io.shredlog.env.Futures;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the key registry. Thread-safe.
 *
 * <p>The four outcomes of a look-up never stand in for each other. Live, erased and unknown are
 * written into the batch; unavailable fails the future with a retriable {@link
 * io.shredlog.env.Refusal}, at once if the node has no lease, and otherwise within a lease period.
 * Leave a batch alone until its future has ended; after that nothing here touches it. Futures may
 * complete on any thread.
 */
public interface Keys {
  /** What to do about the people in a batch. */
  enum Need {
    /** For sealing. Everyone ends live or erased. A key is given out only once it is durable. */
    CREATE,
    /** For opening. Makes no key. Unknown means that a confirmed leader has no record of them. */
    FIND,
    /**
     * For masking plaintext. Everyone ends erased or not erased. Needs a lease but no round trip,
     * so the future is always complete.
     */
    ERASED_OR_NOT
  }

  /** Who is waiting. Bulk work has its own cache and queues, so it can't displace live work. */
  enum Urgency {
    LIVE,
    BULK
  }

  /**
   * Turns people's ids into key ids.
   *
   * @throws io.shredlog.env.Refusal unavailable, until the keepers have first answered
   */
  PersonHasher hasher();

  /** The same, for reading what is stored. Any other node's answer will do for that. */
  PersonHasher hasherForReads();

  /** Whether the node holds a lease now. */
  boolean leased();

  /**
   * Whether this cluster is a drill, is being restored or was taken over, and so takes no appends.
   */
  boolean readOnly();

  /** Whether it is known to have been taken over. */
  boolean fenced();

  /** See {@link KeyBatch#keysWereLost}. Current for as long as the node holds a lease. */
  boolean keysWereLost();

  /** Rises each time that keys are given up. Current in the same way. */
  int epoch();

  /**
   * Gives every id in the batch its outcome, on the workers of that urgency if it must wait. The
   * future is already complete if the cache knew everyone. Check the ticket after using the keys,
   * just before the result leaves the node.
   */
  CompletableFuture<ErasureGuard> resolve(KeyBatch batch, Need need, Urgency urgency);

  /** Notes in a resolved batch whose keys are {@linkplain KeyBatch#isFirstKey their first}. */
  CompletableFuture<Void> markFirstKeys(KeyBatch batch);

  /**
   * Replaces the content of {@code out} with the collected events, opened with a resolved batch. It
   * waits, and ends on the workers, only if a value seems to be lost: that may be damage instead.
   */
  default CompletableFuture<Void> open(
      Opening opening,
      KeyBatch batch,
      boolean mayReadQuarantine,
      EventBatch out,
      Executor workers) {
    Runnable open = () -> opening.open(mayReadQuarantine, out.clear());
    open.run();
    return opening.metLostKey() ? markFirstKeys(batch).thenRunAsync(open, workers) : Futures.done();
  }

  /**
   * Asks the shards what they hold, past all caches and erasure entries aside. Gives one of {@link
   * KeyInspector}'s constants for each entry, and leaves the batch as it is. An erased person may
   * still have a key until their erasure is {@code key-destroyed}.
   */
  CompletableFuture<byte[]> confirm(KeyBatch batch);

  /**
   * Begins to trace this node's bulk look-ups. The result, when asked, gives marks that stand for
   * every key which they have had since, from a cache or not; or none, if it lost track.
   */
  Supplier<Optional<List<TableMark>>> trace();

  /**
   * Says about how many more people bulk work will look up on this node, counting each every time.
   * With enough, the node fetches every key beforehand, if its memory allows.
   */
  void expectBulkLookUps(long people);

  /** Zeroes the keys that bulk look-ups have cached, and gives back their memory. */
  void dropBulkKeys();

  /**
   * Has each shard's leader check all its rows, and whether it still has those of the marks. All
   * who name the same occasion share one check, which begins after the first of them asks.
   */
  CompletableFuture<KeyProof> prove(String occasion, List<TableMark> marks);

  /** The same question as {@link #confirm}, for an operator who is waiting. */
  KeyInspector inspector();

  /** The shards' wrapped keys, for backups. */
  KeyTables tables();

  /**
   * How many erasure entries this node has applied. Positions count from 1, one for each erased
   * person. A look-up that starts later reflects them all.
   */
  long ledgerPosition();

  /** Who was erased at a position from 1 to {@link #ledgerPosition}. */
  KeyId erasureEntryAt(long position);

  /** The position of a person's erasure entry, or 0 if this node has seen none. Needs no lease. */
  long erasedAt(long idHi, long idLo);

  /** The last two, as planning asks for them. */
  default StreamRules.ErasureEntries erasureEntries() {
    return new StreamRules.ErasureEntries() {
      @Override
      public long erasedAt(long idHi, long idLo) {
        return Keys.this.erasedAt(idHi, idLo);
      }

      @Override
      public @Nullable KeyId entryAt(long position) {
        return position <= ledgerPosition() ? erasureEntryAt(position) : null;
      }
    };
  }
}
