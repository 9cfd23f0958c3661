package io.shredlog.keeper.ledger;

import io.shredlog.keeper.Tombstones;
import io.shredlog.sealing.KeyId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished erasures that a policy with {@code ids: ignore-case} would miss. {@code Ada} may
 * be erased while her stream has no policy, and the policy that comes later knows her as {@code
 * ada}. That could also be someone else in another stream, so an operator must ask for it.
 */
public final class LetterCase {
  /**
   * Positions, or 0.
   *
   * @param firstUnfolded the first erasure whose id has no tombstone in lower case
   * @param lastFolded the last tombstone that made up for such a lack
   */
  public record Standing(long firstUnfolded, long lastFolded) {}

  record Unfolded(KeyId lowerCase, long position) {}

  record Stored(List<Unfolded> unfolded, long lastFolded) {}

  // In order of position.
  private final SequencedMap<KeyId, Unfolded> unfolded = new LinkedHashMap<>();
  private long lastFolded;

  LetterCase(@Nullable Stored stored) {
    if (stored != null) {
      stored.unfolded.forEach(one -> unfolded.put(one.lowerCase, one));
      lastFolded = stored.lastFolded;
    }
  }

  /** Takes in the tombstones after a position, and their request's pairs of key ids. */
  void add(TombstoneTable tombstones, long after, long @Nullable [] pairs) {
    if (!unfolded.isEmpty()) {
      Tombstones added = tombstones.ofShard(after, tombstones.end(), 0, 1);
      for (int i = 0; i < added.size(); i++) {
        if (unfolded.remove(new KeyId(added.hi(i), added.lo(i))) != null) {
          lastFolded = added.position(i);
        }
      }
    }
    for (int at = 0; pairs != null && at + 3 < pairs.length; at += 4) {
      long position = tombstones.positionOf(pairs[at], pairs[at + 1]);
      var lowerCase = new KeyId(pairs[at + 2], pairs[at + 3]);
      if (position > after && tombstones.positionOf(lowerCase.hi(), lowerCase.lo()) == 0) {
        unfolded.putIfAbsent(lowerCase, new Unfolded(lowerCase, position));
      }
    }
  }

  void forgetThrough(long erased) {
    while (!unfolded.isEmpty() && first() <= erased) {
      unfolded.pollFirstEntry();
    }
  }

  Standing standing() {
    return new Standing(unfolded.isEmpty() ? 0 : first(), lastFolded);
  }

  Stored freeze() {
    return new Stored(List.copyOf(unfolded.values()), lastFolded);
  }

  private long first() {
    return unfolded.firstEntry().getValue().position;
  }
}
