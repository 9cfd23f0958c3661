package io.shredlog.keyshards.shard;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Identity;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Both ends of the call that asks whose keys were made before any were lost. Such a key is the only
 * one that its person has ever had. Thread-safe.
 */
public final class FirstKeys {
  private static final Duration PER_TRY = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofSeconds(5);

  private static final Method<LookupRequest, BitSet> ASK =
      new Method<>(
          "keys.first",
          LookupRequest.LIVE.lane(),
          LookupRequest.LIVE.request(),
          Codec.of(BitSet::toByteArray, BitSet::valueOf));

  private final NodeContext node;

  public FirstKeys(NodeContext node) {
    this.node = node;
  }

  /** Those of the entries of {@code hi, lo, hi, lo...} whose people have such a key. */
  public CompletableFuture<int[]> among(KeyIds ids, int[] entries) {

    int[][] byShard = ByShard.split(ids, entries, node.settings().keyShards());
    var parts = new ArrayList<CompletableFuture<IntStream>>();
    for (int shard = 0; shard < byShard.length; shard++) {
      int[] own = byShard[shard];
      for (int from = 0; from < own.length; from += LookupRequest.MAX_IDS) {
        int to = Math.min(own.length, from + LookupRequest.MAX_IDS);
        parts.add(ask(shard, ids, Arrays.copyOfRange(own, from, to)));
      }
    }
    return Futures.all(parts).thenApply(all -> all.stream().flatMapToInt(part -> part).toArray());
  }

  private CompletableFuture<IntStream> ask(int shard, KeyIds ids, int[] entries) {
    var question = new LookupRequest(shard, LookupRequest.Kind.INSPECT, ids.pick(entries));
    return node.leaders()
        .call(GroupKind.KEY_SHARD.group(shard), ASK, question, PER_TRY, LIMIT)
        .thenApply(first -> first.stream().map(index -> entries[index]));
  }

  void serve(HostedShards hosted) {
    node.env()
        .rpc()
        .serve(
            ASK,
            (_, question) ->
                node.env()
                    .threads()
                    .live()
                    .submit(() -> answer(hosted.require(question.shard()), question)));
  }

  private static BitSet answer(ShardMachine shard, LookupRequest question) {
    if (!shard.replica().status().leading()) {
      throw Refusal.notLeader(shard.replica().status().leader());
    }
    long[] slots = shard.table().slotsOf(question.ids());
    var first = new BitSet();
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] == ShardTable.NO_ROW) {
        throw Refusal.unavailable(
            "Key shard %d is catching up. Try again.".formatted(shard.number()));
      }
      first.set(i, slots[i] >= 0 && slots[i] < Identity.SLOTS_PER_EPOCH);
    }
    return first;
  }
}
