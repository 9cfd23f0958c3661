package io.shredlog.partitions.quarantine;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Futures;
import io.shredlog.keyshards.Keys;
import io.shredlog.sealing.KeyId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of events that name nobody. No person's erasure reaches what is under one, so it is
 * listed as a plaintext copy from before its first use until it is destroyed. Thread-safe.
 */
public final class Quarantines {
  /** The kind of such a copy. */
  public static final String KIND = "quarantine";

  private static final String ID_PREFIX = KIND + "-";

  /** The keys, by themselves in hexadecimal, of which some event has been assigned. */
  private static final Table<String> ASSIGNED_FROM =
      new Table<>("assigned-quarantines", String.class);

  private final Metadata metadata;
  private final Keys keys;

  public Quarantines(Metadata metadata, Keys keys) {
    this.metadata = metadata;
    this.keys = keys;
  }

  /** The stream's first quarantine key that has not been destroyed. */
  public KeyId currentKey(String streamId) {
    for (int generation = 0; ; generation++) {
      KeyId key = keys.hasher().quarantine(streamId, generation);
      if (keys.erasedAt(key.hi(), key.lo()) == 0) {
        return key;
      }
    }
  }

  /**
   * Lists the key as a copy. Nothing may be sealed under it until this completes. A write-off
   * covers only what was there, so it is set aside, where receipts still find it.
   */
  public CompletableFuture<Void> declare(String streamId, KeyId key) {
    String id = ID_PREFIX + key.hex();
    if (isOutstanding(metadata.image().get(PlaintextCopy.TABLE, id))) {
      return Futures.done();
    }
    return metadata.update(
        tx -> {
          StreamInfo stream = StreamInfo.withId(tx, streamId);
          PlaintextCopy earlier = tx.get(PlaintextCopy.TABLE, id);
          if (stream != null && !isOutstanding(earlier)) {
            if (earlier != null) {
              setAside(tx, earlier);
            }
            String description =
                "events of %s that name nobody, until `shredlog quarantine destroy %<s`"
                    .formatted(stream.name());
            tx.put(
                PlaintextCopy.TABLE,
                id,
                new PlaintextCopy(
                    id, KIND, description, stream.name(), streamId, null, null, 0, null));
          }
        });
  }

  /**
   * As {@link #declare}, for events that the stream has had all along. A write-off covers those.
   */
  public CompletableFuture<Void> declareStored(String streamId, KeyId key) {
    return metadata.image().get(PlaintextCopy.TABLE, ID_PREFIX + key.hex()) != null
        ? Futures.done()
        : declare(streamId, key);
  }

  private static boolean isOutstanding(@Nullable PlaintextCopy copy) {
    return copy != null && copy.writtenOff() == null;
  }

  private static void setAside(Transaction tx, PlaintextCopy copy) {
    String prefix = "earlier-" + copy.id() + "-";
    String id = prefix + (tx.withPrefix(PlaintextCopy.TABLE, prefix).size() + 1);
    tx.put(
        PlaintextCopy.TABLE,
        id,
        new PlaintextCopy(
            id,
            KIND,
            "earlier " + copy.description(),
            copy.stream(),
            copy.streamId(),
            null,
            null,
            0,
            copy.writtenOff()));
  }

  /**
   * Notes that an event under one of these keys is now someone's. A reader's own copy of it does
   * not say so, and the key is never lent again.
   */
  public static void noteAssignment(Transaction tx, List<KeyId> keys) {
    keys.forEach(key -> tx.put(ASSIGNED_FROM, key.hex(), key.hex()));
  }

  /**
   * For a stream that has assigned events. Release 0.2.0 noted none, and nothing tells which key
   * they were under, so all that the stream has used are noted unless one is already.
   */
  public CompletableFuture<Void> noteEarlierAssignments(String streamId) {
    Rows rows = metadata.image();
    KeyId current = currentKey(streamId);
    List<KeyId> used =
        Stream.concat(
                IntStream.iterate(0, generation -> generation + 1)
                    .mapToObj(generation -> keys.hasher().quarantine(streamId, generation))
                    .takeWhile(key -> !key.equals(current)),
                Stream.of(current)
                    .filter(key -> rows.get(PlaintextCopy.TABLE, ID_PREFIX + key.hex()) != null))
            .toList();
    return (used.isEmpty()
            || used.stream().anyMatch(key -> rows.get(ASSIGNED_FROM, key.hex()) != null))
        ? Futures.done()
        : metadata.update(tx -> noteAssignment(tx, used));
  }

  /** The keys of {@link #noteAssignment}, destroyed or not. */
  public static List<KeyId> assignedFrom(Rows rows) {
    return rows.all(ASSIGNED_FROM).stream().map(KeyId::fromHex).toList();
  }

  /** Every quarantine key that may have been used, and is not yet known to be destroyed. */
  public static List<PlaintextCopy> listed(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, ID_PREFIX);
  }

  /** The key that one of {@link #listed} stands for. */
  public static KeyId keyOf(PlaintextCopy copy) {
    return KeyId.fromHex(copy.id().substring(ID_PREFIX.length()));
  }
}
