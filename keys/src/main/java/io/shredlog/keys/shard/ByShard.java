package io.shredlog.keys.shard;

import io.shredlog.keeper.Identity;

/** Sorts the people of a look-up by their shards. */
public final class ByShard {
  private static final int[] NONE = {};

  private ByShard() {}

  /** For each shard, those indexes of {@code hi, lo, hi, lo...} whose ids are its. */
  public static int[][] split(long[] ids, int[] indexes, int shards) {
    int[] counts = new int[shards];
    for (int index : indexes) {
      counts[Identity.shardOf(ids[2 * index], shards)]++;
    }
    int[][] split = new int[shards][];
    for (int shard = 0; shard < shards; shard++) {
      split[shard] = counts[shard] == 0 ? NONE : new int[counts[shard]];
    }
    for (int index : indexes) {
      int shard = Identity.shardOf(ids[2 * index], shards);
      split[shard][split[shard].length - counts[shard]--] = index;
    }
    return split;
  }

  /** The ids at some indexes, packed in the same way. */
  public static long[] pick(long[] ids, int[] indexes) {
    long[] picked = new long[2 * indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      picked[2 * i] = ids[2 * indexes[i]];
      picked[2 * i + 1] = ids[2 * indexes[i] + 1];
    }
    return picked;
  }
}
