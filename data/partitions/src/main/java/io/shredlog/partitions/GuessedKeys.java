package io.shredlog.partitions;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Futures;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.NotedCopies;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Events whose record key was taken for a framed one by its looks alone. If it was a plain binary
 * key they are under a stranger's key, so they are listed as a copy until the policy says which.
 */
public final class GuessedKeys {
  /** The kind of their copy. */
  public static final String KIND = PlaintextCopy.GUESSED_KEYS;

  private GuessedKeys() {}

  /** Whether the stream's newest policy {@linkplain Policy#guessesAtKeys guesses}. */
  public static boolean areGuessedIn(StreamInfo stream) {
    String policy = stream.policy();
    return policy != null && Policy.parse(policy).guessesAtKeys();
  }

  /** Lists the stream's copy. No such event may be stored until this completes. */
  public static CompletableFuture<Void> declare(CopyListings listings, String streamId) {
    return listings.declare(idOf(streamId), rows -> copyOf(rows, streamId));
  }

  /** Has the metadata list the copy if any such event is stored, though the controller was away. */
  public static CompletableFuture<?> listNoted(NodeContext node, StreamInfo stream) {
    return areGuessedIn(stream)
        ? new NotedCopies(node, Ledger.connect(node)).listAll()
        : Futures.done();
  }

  /** Whether the stream's copy is listed, written off or not. */
  public static boolean areListed(Rows rows, String streamId) {
    return rows.get(PlaintextCopy.TABLE, idOf(streamId)) != null;
  }

  /** Whether the stream has had such events, and its policy has yet to say what the keys are. */
  public static boolean areInDoubt(Rows rows, StreamInfo stream) {
    return areListed(rows, stream.id()) && areGuessedIn(stream);
  }

  /** The ids of the streams whose copy is listed, though they are gone or no longer in doubt. */
  public static List<String> settled(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, idOf("")).stream()
        .filter(copy -> isSettled(rows, copy))
        .map(copy -> Objects.requireNonNull(copy.streamId()))
        .toList();
  }

  /**
   * Removes the copy if it is settled. A migration's old generation is listed by itself, and so are
   * backups.
   */
  public static void unlistIfSettled(MetadataEdit tx, String streamId) {
    PlaintextCopy copy = tx.get(PlaintextCopy.TABLE, idOf(streamId));
    if (copy == null || !isSettled(tx, copy)) {
      return;
    }
    PlaintextCopy.remove(tx, copy.id());
    if (StreamInfo.withId(tx, streamId) == null) {
      // Nobody has said that the keys were framed.
      Recipients.awaitPurges(tx, streamId, Objects.requireNonNull(copy.stream()));
    }
  }

  /** The write-off of a deleted stream's copy stays, for receipts to name. */
  private static boolean isSettled(Rows rows, PlaintextCopy copy) {
    StreamInfo stream = StreamInfo.withId(rows, Objects.requireNonNull(copy.streamId()));
    return stream == null ? copy.writtenOff() == null : !areGuessedIn(stream);
  }

  private static Optional<PlaintextCopy> copyOf(Rows rows, String streamId) {
    return Optional.ofNullable(StreamInfo.withId(rows, streamId))
        .filter(GuessedKeys::areGuessedIn)
        .map(
            stream -> {
              String description =
                  "events of %s whose keys look framed, until its policy says that they are (`as: schema`, with `shredlog policy apply`) or it is migrated to `as: bytes`"
                      .formatted(stream.name());
              return new PlaintextCopy(
                  idOf(streamId), KIND, description, stream.name(), streamId, null, null, 0, null);
            });
  }

  private static String idOf(String streamId) {
    return KIND + "-" + streamId;
  }
}
