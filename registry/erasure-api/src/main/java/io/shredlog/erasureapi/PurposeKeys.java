package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Purpose;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Asks the key shards about people's keys for their purposes. With no purposes, it asks nothing
 * more.
 */
record PurposeKeys(NodeContext node, LedgerClient ledger, KeyInspector keys)
    implements KeyInspector {
  /** Someone who has a key for any purpose counts as having a key. All go in one question. */
  @Override
  public CompletableFuture<byte[]> inspect(KeyIds ids) {
    List<String> purposes = node.metadata().image().all(PurposeNames.TABLE);
    if (purposes.isEmpty()) {
      return keys.inspect(ids);
    }
    long[] all =
        Stream.concat(Stream.of(ids), purposes.stream().map(name -> new Purpose(name).idsOf(ids)))
            .flatMapToLong(some -> LongStream.of(some.packed()))
            .toArray();
    return keys.inspectIfAble(new KeyIds(all)).thenApply(found -> either(found, ids.size()));
  }

  private static byte[] either(byte[] found, int people) {
    if (people > 0 && found[found.length - 1] == UNKNOWN) {
      throw Refusal.unavailable("A key shard is not answering. Try again.");
    }
    byte[] own = Arrays.copyOf(found, people);
    for (int id = people; id < found.length; id++) {
      if (found[id] == HAS_KEY) {
        own[id % people] = HAS_KEY;
      }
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
