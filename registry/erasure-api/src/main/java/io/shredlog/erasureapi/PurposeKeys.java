package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Nothing;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.KeyIds;
import io.shredlog.sealing.Purpose;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
    return kept(node, ledger);
  }

  static CompletableFuture<List<Purposes.Setting>> kept(NodeContext node, LedgerClient ledger) {
    return node.metadata().image().sizeOf(PurposeNames.TABLE) == 0
        ? CompletableFuture.completedFuture(List.of())
        : ledger
            .call(LedgerQueries.PURPOSES, Nothing.NOTHING)
            .thenApply(all -> Stream.of(all).filter(Purposes.Setting::isKept).toList());
  }

  /**
   * By kept purpose, the bits of the people who are sure to have nothing for it. An event that was
   * acknowledged before the request has its key, and history that is not sealed may have anything.
   */
  CompletableFuture<Map<String, long[]>> unused(People.Named people) {
    return kept()
        .thenCompose(
            kept ->
                kept.isEmpty()
                    ? CompletableFuture.completedFuture(Map.of())
                    : node.metadata()
                        .latest()
                        .handle((rows, error) -> error == null && isAllSealed(rows))
                        .thenCompose(sure -> unused(people, sure ? kept : List.of())));
  }

  /** An import may go on after its source has been written off. */
  private static boolean isAllSealed(Rows rows) {
    return rows.all(PlaintextCopy.TABLE).stream()
        .allMatch(
            copy -> copy.writtenOff() != null && !copy.kind().equals(PlaintextCopy.IMPORT_SOURCE));
  }

  private CompletableFuture<Map<String, long[]>> unused(
      People.Named people, List<Purposes.Setting> kept) {
    var unused = new TreeMap<String, long[]>();
    return Repeat.forEach(
            node.env().threads().live(),
            kept,
            setting ->
                keys.inspectIfAble(new Purpose(setting.name()).idsOf(people.ids()))
                    .thenAccept(
                        found -> {
                          var bits = new BitSet();
                          IntStream.range(0, people.count())
                              .filter(
                                  person ->
                                      people
                                          .formsOf(person)
                                          .allMatch(form -> found[form] == NEVER_HAD_KEY))
                              .forEach(bits::set);
                          unused.put(setting.name(), bits.toLongArray());
                        }))
        .thenApply(_ -> unused);
  }
}
