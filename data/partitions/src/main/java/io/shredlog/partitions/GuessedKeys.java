package io.shredlog.partitions;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.sealing.Policy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Events whose record key was taken for a framed one by its looks alone. If it was a plain binary
 * key they are under a stranger's key, so they are listed as a copy until the policy says which.
 */
public final class GuessedKeys {
  /** The kind of their copy. */
  public static final String KIND = "guessed-keys";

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

  /** Whether the stream's copy is listed, written off or not. */
  public static boolean areListed(Rows rows, String streamId) {
    return rows.get(PlaintextCopy.TABLE, idOf(streamId)) != null;
  }

  /** Whether the copy is listed though the policy has since said what the keys are. */
  public static boolean areSettled(Rows rows, StreamInfo stream) {
    return areListed(rows, stream.id()) && !areGuessedIn(stream);
  }

  /** Removes the copy if it is settled. A migration's old generation is listed by itself. */
  public static void unlistIfSettled(Transaction tx, String streamId) {
    StreamInfo stream = StreamInfo.withId(tx, streamId);
    if (stream != null && areSettled(tx, stream)) {
      tx.delete(PlaintextCopy.TABLE, idOf(streamId));
    }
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
