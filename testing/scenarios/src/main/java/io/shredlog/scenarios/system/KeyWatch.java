package io.shredlog.scenarios.system;

import io.shredlog.cluster.GroupKind;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keyshards.shard.LookupRequest;
import io.shredlog.keyshards.shard.LookupResults;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.sealing.ids.KeyId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Overhears look-ups and the key shards' erasure entries, for the races between the two. */
final class KeyWatch {
  private final Site site;
  // The term of the shard's leader that first gave each key out.
  private final Map<KeyId, Long> madeInTerm = new HashMap<>();
  private Consumer<KeyId> onNewKey = _ -> {};
  private Consumer<KeyId> onAsked = _ -> {};

  KeyWatch(Site site, RootWatch roots) {
    this.site = site;
    site.world().network().tap(LookupRequest.LIVE, this::asking);
    site.world().network().tap(LookupRequest.BULK, this::asking);
    site.world()
        .network()
        .tap(
            LedgerCalls.FEED,
            (leader, _, state) -> {
              if (state.report() != null && state.report().slots().length > 0) {
                roots.reported();
              }
              return erasureEntries -> {
                roots.fed(erasureEntries.through());
                fed(leader, state.shard(), erasureEntries);
              };
            });
  }

  /** Hears of each key as it first reaches a node. */
  void onNewKey(Consumer<KeyId> listener) {
    onNewKey = listener;
  }

  /** Hears of each id for which a shard is asked to make a key. */
  void onAsked(Consumer<KeyId> listener) {
    onAsked = listener;
  }

  private @Nullable Consumer<LookupResults> asking(
      NodeId asker, NodeId shard, LookupRequest question) {
    if (question.kind() == LookupRequest.Kind.INSPECT) {
      return null;
    }
    long term =
        site.status(shard, GroupKind.KEY_SHARD.group(question.shard()))
            .filter(ReplicaStatus::leading)
            .map(ReplicaStatus::term)
            .orElse(0L);
    List<KeyId> ids = IntStream.range(0, question.size()).mapToObj(question.ids()::get).toList();
    if (term > 0 && question.kind() == LookupRequest.Kind.CREATE) {
      ids.forEach(onAsked);
    }
    return answers -> {
      for (int i = 0; i < ids.size(); i++) {
        if (answers.verdict(i) == LookupResults.Verdict.KEY) {
          received(asker, ids.get(i), term);
        }
      }
    };
  }

  private void received(NodeId asker, KeyId id, long term) {
    if (site.node(asker)
        .filter(node -> Site.keys(node).erasedAt(id.hi(), id.lo()) != 0)
        .isPresent()) {
      site.reached(Trap.OVERTAKEN_KEY);
    }
    if (madeInTerm.putIfAbsent(id, term) == null) {
      onNewKey.accept(id);
    }
  }

  private void fed(NodeId leader, int shard, ErasureEntries erasureEntries) {
    for (int i = 0; i < erasureEntries.size(); i++) {
      Long made = madeInTerm.get(new KeyId(erasureEntries.hi(i), erasureEntries.lo(i)));
      if (made != null
          && site.status(leader, GroupKind.KEY_SHARD.group(shard))
              .filter(status -> status.leading() && status.term() < made)
              .isPresent()) {
        site.reached(Trap.DEPOSED_SHARD_LEADER);
      }
    }
  }
}
