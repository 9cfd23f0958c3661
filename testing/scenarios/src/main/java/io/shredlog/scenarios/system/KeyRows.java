package io.shredlog.scenarios.system;

import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.keyshards.shard.ShardTable;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The key shards' rows as a backup gets them, and what the keepers' master key opens of them. */
final class KeyRows {
  /** A data key's place. */
  record Key(int shard, KeyId id, long slot) {}

  private final List<Key> made = new ArrayList<>();
  private final Set<KeyId> erased = new HashSet<>();

  /** Runs the world until it has read every shard. */
  KeyRows(Site site) {
    for (int shard = 0; shard < site.settings().keyShards(); shard++) {
      int number = shard;
      var rows = ByteBuffer.wrap(ask(site, tables -> tables.read(number, 0, 1 << 16)).bytes());
      for (int at = 0; at < rows.limit(); at += ShardTable.ROW_BYTES) {
        var id = new KeyId(rows.getLong(at), rows.getLong(at + Long.BYTES));
        long slot = rows.getLong(at + KeyId.SIZE);
        if (slot < 0) {
          erased.add(id);
        } else {
          made.add(new Key(shard, id, slot));
        }
      }
    }
  }

  List<Key> living() {
    return made.stream().filter(key -> !erased.contains(key.id())).toList();
  }

  /** P2 and P3 at their root: the master key reaches every living key's slot, and no other's. */
  void checkMasterKey(Site site) {
    Set<Key> reached = reachedOf(made, site);
    for (Key key : made) {
      boolean gone = erased.contains(key.id());
      site.violations()
          .require(gone || reached.contains(key), () -> "P2: the master key has lost " + key);
      site.violations()
          .require(
              !gone || !reached.contains(key), () -> "P3: the master key still reaches " + key);
    }
  }

  /** Those of the keys that the keepers' present root can unwrap. */
  static Set<Key> reachedOf(List<Key> keys, Site site) {
    var reached = new HashSet<Key>();
    for (int shard : keys.stream().map(Key::shard).distinct().toList()) {
      try (ShardKeyring keyring = ask(site, tables -> tables.ledger().keyring(shard))) {
        keys.stream()
            .filter(key -> key.shard() == shard && keyring.reaches(key.slot()))
            .forEach(reached::add);
      }
    }
    return reached;
  }

  private static <T> T ask(Site site, Function<KeyTables, CompletableFuture<T>> request) {
    return new Terminal(site)
        .persist(
            () ->
                site.ask(
                    site.unshunned().getFirst(), node -> request.apply(Site.keys(node).tables())));
  }
}
