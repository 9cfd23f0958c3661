package io.shredlog.cli.backup;

import io.shredlog.backup.api.RestoreRoutes.Unaccounted;
import io.shredlog.cli.Text;
import java.util.List;

/** What a takeover and a recovery of key shards both do before they give up any slot. */
final class NewestKeys {
  private NewestKeys() {}

  static String describe(List<Unaccounted> lost) {
    return Text.table(
        List.of("KEY SHARD", "ROWS LOADED", "UNACCOUNTED FROM SLOT", "UP TO"),
        lost,
        slots -> List.of(slots.shard(), (long) slots.keys(), slots.fromSlot(), slots.toSlot()));
  }
}
