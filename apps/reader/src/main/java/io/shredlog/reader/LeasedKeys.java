package io.shredlog.reader;

import io.shredlog.env.Clock;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyBatch.Outcome;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.lending.Lending;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.Renewed;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a reader holds, and its lease on them. Thread-safe.
 *
 * <p>Invariant: no key here has an erasure entry at or before {@link #position}. No erasure is
 * key-destroyed while a valid lease is at a position before its erasure entry.
 */
final class LeasedKeys {
  private static final long WIPE_AFTER_NANOS = 2 * Lending.LEASE.toNanos();
  private static final byte[] ERASED = new byte[0];
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final Clock clock;
  private final int capacity;
  private final LinkedHashMap<KeyId, byte[]> held = new LinkedHashMap<>(16, 0.75f, true);

  private long position = Lending.NO_POSITION;
  private long renewedAtNanos;

  // The call in progress, if any, has a batch of its own. These say what has happened since it
  // began.
  private final Set<KeyId> erasedDuringCall = new HashSet<>();
  private final Set<KeyId> withheldDuringCall = new HashSet<>();
  private boolean callIsTracked;
  private long callPosition;

  LeasedKeys(Clock clock, int capacity) {
    this.clock = clock;
    this.capacity = capacity;
    this.renewedAtNanos = clock.nanos() - WIPE_AFTER_NANOS;
  }

  synchronized long position() {
    return position;
  }

  synchronized boolean leased() {
    return clock.nanos() - renewedAtNanos < Lending.LEASE.toNanos();
  }

  /** The lease counts from when it was asked for, so a delayed answer gains nothing. */
  synchronized void apply(Renewed answer, long askedAtNanos) {
    if (answer.dropAll()) {
      wipe();
    }
    if (answer.dropAll() || erasedDuringCall.size() > Lending.MOST_IDS) {
      endCall();
    }
    for (var ids = ByteBuffer.wrap(answer.erased()); ids.hasRemaining(); ) {
      KeyId id = KeyId.read(ids);
      if (callIsTracked) {
        erasedDuringCall.add(id);
      }
      if (held.containsKey(id)) {
        hold(id, ERASED);
      }
    }
    withhold(answer.withheld());
    position = answer.position();
    if (answer.granted()) {
      renewedAtNanos = askedAtNanos;
    }
  }

  private void withhold(byte @Nullable [] packed) {

    for (var ids = ByteBuffer.wrap(packed == null ? new byte[0] : packed); ids.hasRemaining(); ) {
      KeyId id = KeyId.read(ids);
      if (callIsTracked) {
        withheldDuringCall.add(id);
      }
      byte[] dropped = held.remove(id);
      if (dropped != null) {
        Arrays.fill(dropped, (byte) 0);
      }
    }
  }

  synchronized void wipeIfDue() {
    if (clock.nanos() - renewedAtNanos >= WIPE_AFTER_NANOS) {
      wipe();
    }
  }

  /** Drops the keys and the lease. */
  synchronized void close() {
    wipe();
    renewedAtNanos = clock.nanos() - WIPE_AFTER_NANOS;
  }

  private void wipe() {
    held.values().forEach(key -> Arrays.fill(key, (byte) 0));
    held.clear();
  }

  /**
   * Begins a call: settles the entries that it can, and makes the rest pending.
   *
   * @param afresh whether to settle none, since a key held here may have been lost and replaced
   */
  synchronized void beginCall(KeyBatch batch, boolean afresh) {
    batch.setKeysWereLost(false);
    erasedDuringCall.clear();
    withheldDuringCall.clear();
    callIsTracked = true;
    callPosition = position;
    for (int entry = 0; entry < batch.size(); entry++) {
      byte[] key = afresh ? null : held.get(batch.id(entry));
      if (key == null) {
        batch.setPending(entry);
      } else if (key.length == 0) {
        batch.setErased(entry, position);
      } else {
        batch.setLive(entry, key, 0);
      }
    }
  }

  /**
   * Takes in a reply about these entries, unless it is from a node that lags behind this reader.
   * Zeroes its keys.
   */
  synchronized boolean accept(KeyReply reply, List<Integer> entries, KeyBatch batch) {
    boolean current = callIsTracked && reply.position() >= callPosition;
    if (Boolean.TRUE.equals(reply.keysWereLost()) && !batch.keysWereLost()) {
      batch.setKeysWereLost(true);
    }
    byte[] firstKeys = reply.firstKeys();
    for (int i = 0; current && i < entries.size(); i++) {
      int entry = entries.get(i);
      switch (erasedDuringCall.contains(batch.id(entry))
          ? Outcome.ERASED
          : OUTCOMES[reply.outcomes()[i]]) {
        case LIVE -> {
          int start = i * KeyBatch.KEY_SIZE;
          batch.setLive(entry, reply.keys(), start);
          if (firstKeys != null && firstKeys[i] != 0) {
            batch.setFirstKey(entry);
          }
          if (!withheldDuringCall.contains(batch.id(entry))) {
            hold(
                batch.id(entry),
                Arrays.copyOfRange(reply.keys(), start, start + KeyBatch.KEY_SIZE));
          }
        }
        case ERASED -> {
          batch.setErased(entry, reply.position());
          hold(batch.id(entry), ERASED);
        }
        case NOT_ERASED -> batch.setNotErased(entry);
        case UNKNOWN, PENDING -> batch.setUnknown(entry);
      }
    }
    Arrays.fill(reply.keys(), (byte) 0);
    return current;
  }

  /** Whether what the call opened with its batch may be handed out now. */
  synchronized boolean stillHolds(KeyBatch batch) {
    return callIsTracked
        && leased()
        && !usesAny(batch, erasedDuringCall)
        && !usesAny(batch, withheldDuringCall);
  }

  private static boolean usesAny(KeyBatch batch, Set<KeyId> ids) {
    for (KeyId id : ids) {
      int entry = batch.indexOf(id.hi(), id.lo());
      if (entry >= 0 && batch.outcome(entry) == Outcome.LIVE) {
        return true;
      }
    }
    return false;
  }

  synchronized void endCall() {
    callIsTracked = false;
    erasedDuringCall.clear();
  }

  private void hold(KeyId id, byte[] key) {
    byte[] dropped = held.put(id, key);
    if (dropped == null && held.size() > capacity) {
      dropped = held.pollFirstEntry().getValue();
    }
    if (dropped != null) {
      Arrays.fill(dropped, (byte) 0);
    }
  }
}
