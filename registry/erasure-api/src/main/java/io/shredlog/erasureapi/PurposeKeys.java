package io.shredlog.erasureapi;

import io.shredlog.cluster.GainedPurposes;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.PurposeNames;
import io.shredlog.cluster.Rows;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.ErasureState;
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

  /** Refuses to erase people whose own keys still have values in history that are to be kept. */
  CompletableFuture<Void> requireKeepable(People people, People.Named named) {
    List<GainedPurposes> underWay = GainedPurposes.underWay(node.metadata().image());
    if (underWay.isEmpty()) {
      return Futures.done();
    }
    return kept()
        .thenAcceptBoth(
            people.find(named),
            (kept, found) -> {
              for (GainedPurposes gained : underWay) {
                kept.stream()
                    .map(Purposes.Setting::name)
                    .filter(gained.purposes()::contains)
                    .filter(
                        purpose ->
                            named.count(person -> wouldLose(named, person, purpose, found)) > 0)
                    .forEach(
                        purpose -> {
                          throw Refusal.conflict(
                              "Stream '%s' is still being given the purpose %s, so its history would lose what is to be kept, and nobody was erased. Finish `shredlog migrate run %1$s`, or first erase that with --purpose %2$s --override-keep."
                                  .formatted(gained.stream(), purpose));
                        });
              }
            });
  }

  private static boolean wouldLose(
      People.Named named, int person, String purpose, LedgerQueries.Found found) {
    return !named.state(person, found).reached(ErasureState.ACCEPTED)
        && !named
            .askedAlone(person, found)
            .getOrDefault(purpose, ErasureState.NONE)
            .reached(ErasureState.ACCEPTED);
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
