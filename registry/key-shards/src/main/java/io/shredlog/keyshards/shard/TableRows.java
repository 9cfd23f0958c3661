package io.shredlog.keyshards.shard;

import io.shredlog.env.Method;
import io.shredlog.sealing.ids.KeyIds;

/** Lists the people in a shard's table, in the order of their rows. Releases before 0.6.0 don't. */
public final class TableRows {
  /** Asks for the ids of up to {@link LookupRequest#MAX_IDS} rows, from that one on. */
  public record Wanted(int shard, int first) {}

  /** Fewer than were asked for means that the table ends there. */
  public record Listed(KeyIds ids) {}

  public static final Method<Wanted, Listed> LIST =
      Method.of("keys.rows", Method.Lane.BULK, Wanted.class, Listed.class);

  private TableRows() {}

  static Listed list(Wanted wanted, ShardTable table) {
    int first = Math.max(0, wanted.first);
    long[] ids = new long[2 * Math.clamp(table.size() - first, 0, LookupRequest.MAX_IDS)];
    for (int at = 0; at < ids.length; at += 2) {
      table.copyId(first + at / 2, ids, at);
    }
    return new Listed(new KeyIds(ids));
  }
}
