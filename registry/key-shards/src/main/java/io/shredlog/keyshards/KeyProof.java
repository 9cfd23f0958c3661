package io.shredlog.keyshards;

import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.stream.Stream;

/**
 * What shards' leaders found by going through all their rows with a keyring that they had just
 * loaded from the keepers.
 *
 * @param marksHold whether the tables still begin with the rows of every mark that was asked about
 * @param keyless living people whose rows don't unwrap to their keys; {@link #MOST_KEYLESS} of a
 *     shard at most
 * @param lingering how many erased people's keys still unwrap
 */
public record KeyProof(boolean marksHold, List<KeyId> keyless, long lingering) {
  public static final int MOST_KEYLESS = 1024;

  /** The proof of no shards. */
  public static final KeyProof EMPTY = new KeyProof(true, List.of(), 0);

  /** Whether each key behind the marks is there and unwraps, unless its person is erased. */
  public boolean holds() {
    return marksHold && keyless.isEmpty() && lingering == 0;
  }

  /** The proof of both's shards. */
  public KeyProof and(KeyProof other) {
    return new KeyProof(
        marksHold && other.marksHold,
        Stream.concat(keyless.stream(), other.keyless.stream()).toList(),
        lingering + other.lingering);
  }
}
