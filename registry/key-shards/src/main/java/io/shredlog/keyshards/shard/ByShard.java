package io.shredlog.keyshards.shard;

import io.shredlog.keeper.Identity;
import io.shredlog.sealing.ids.KeyIds;

/** Sorts the people of a look-up by their shards. */
public final class ByShard {
  private static final int[] NONE = {};

  private ByShard() {}

  /** For each shard, those indexes of {@code hi, lo, hi, lo...} whose ids are its. */
  public static int[][] split(KeyIds ids, int[] indexes, int shards) {
    int[] counts = new int[shards];
    for (int index : indexes) {
      counts[Identity.shardOf(ids.hi(index), shards)]++;
    }
    int[][] split = new int[shards][];
    for (int shard = 0; shard < shards; shard++) {
      split[shard] = counts[shard] == 0 ? NONE : new int[counts[shard]];
    }
    for (int index : indexes) {
      int shard = Identity.shardOf(ids.hi(index), shards);
      split[shard][split[shard].length - counts[shard]--] = index;
    }
    return split;
  }
}
