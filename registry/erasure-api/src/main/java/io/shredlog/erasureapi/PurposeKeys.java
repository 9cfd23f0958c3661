package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.KeyIds;
import io.shredlog.sealing.Purpose;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks the key shards about people's keys for their purposes. With no purposes, it asks nothing
 * more.
 */
record PurposeKeys(NodeContext node, LedgerClient ledger, KeyInspector keys)
    implements KeyInspector {
  /** Someone who has a key for any purpose counts as having a key. */
  @Override
  public CompletableFuture<byte[]> inspect(KeyIds ids) {
    CompletableFuture<byte[]> found = keys.inspect(ids);
    for (String name : node.metadata().image().all(PurposeNames.TABLE)) {
      found =
          found.thenCompose(
              own ->
                  keys.inspect(new Purpose(name).idsOf(ids)).thenApply(more -> either(own, more)));
    }
    return found;
  }

  private static byte[] either(byte[] own, byte[] more) {
    for (int id = 0; id < own.length; id++) {
      own[id] = more[id] == HAS_KEY ? HAS_KEY : own[id];
    }
    return own;
  }

  /** The purposes that an erasure would keep. One that has only just been set may be missing. */
  CompletableFuture<List<Purposes.Setting>> kept() {
    return node.metadata().image().sizeOf(PurposeNames.TABLE) == 0
        ? CompletableFuture.completedFuture(List.of())
        : ledger
            .call(LedgerQueries.PURPOSES, Nothing.NOTHING)
            .thenApply(all -> Stream.of(all).filter(Purposes.Setting::isKept).toList());
  }
}
