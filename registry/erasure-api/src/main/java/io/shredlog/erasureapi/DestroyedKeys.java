package io.shredlog.erasureapi;

import io.shredlog.env.Refusal;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Erasures.Run;
import io.shredlog.keeper.ledger.Erasures.Story;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Purpose;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Counts the destroyed keys of a request's people, whichever request took them. The shards are
 * asked afresh, so that nothing is signed on the ledger's word alone.
 */
record DestroyedKeys(
    LedgerClient ledger, People people, KeyInspector keys, List<Purpose> purposes) {
  /** For the people whose entries a run has. */
  CompletableFuture<Long> count(Story story) {
    Run run = story.run();
    KeyIds shared = story.shared();
    return (purposesOf(run).isEmpty()
            ? CompletableFuture.completedFuture(run.after())
            : lastOfPurposes(run, run.after(), run.through() - run.people()))
        .thenCompose(after -> countAfter(run, after))
        .thenCompose(
            own ->
                shared == null
                    ? CompletableFuture.completedFuture(own)
                    : count(run, shared).thenApply(more -> own + more));
  }

  /** For some own ids or, if the run is for one purpose, some ids for that. */
  CompletableFuture<Long> count(Run run, KeyIds ids) {
    CompletableFuture<Long> count = punctured(ids);
    for (Purpose purpose : purposesOf(run)) {
      count =
          count.thenCompose(
              sum ->
                  destroyedAmong(purpose.idsOf(ids))
                      .thenCompose(this::punctured)
                      .thenApply(more -> sum + more));
    }
    return count;
  }

  private List<Purpose> purposesOf(Run run) {
    return run.termsInForce().purpose() == null ? purposes : List.of();
  }

  private CompletableFuture<Long> countAfter(Run run, long after) {
    if (after >= run.through()) {
      return CompletableFuture.completedFuture(0L);
    }
    return ledger
        .erasureEntries(after, run.through())
        .thenCompose(
            batch ->
                count(run, idsOf(batch))
                    .thenCompose(n -> countAfter(run, batch.through()).thenApply(m -> n + m)));
  }

  /**
   * A run has its purposes' entries first. The last of them is searched for, between two bounds.
   */
  private CompletableFuture<Long> lastOfPurposes(Run run, long least, long most) {
    if (least >= most) {
      return CompletableFuture.completedFuture(least);
    }
    long middle = (least + most + 1) / 2;
    return isOfAPurpose(run, middle)
        .thenCompose(
            is -> is ? lastOfPurposes(run, middle, most) : lastOfPurposes(run, least, middle - 1));
  }

  /** Such an id looks like a case-blind one, but its owner comes later in the run. */
  private CompletableFuture<Boolean> isOfAPurpose(Run run, long position) {
    return ledger
        .erasureEntries(position - 1, position)
        .thenApply(
            batch ->
                purposes.stream()
                    .flatMap(purpose -> purpose.ownersOf(idsOf(batch).get(0)).stream())
                    .toList())
        .thenCompose(owners -> people.find(KeyIds.of(owners)))
        .thenApply(
            found ->
                Arrays.stream(found.positions())
                    .anyMatch(at -> at > position && at <= run.through()));
  }

  private CompletableFuture<KeyIds> destroyedAmong(KeyIds ids) {
    return people
        .find(ids)
        .thenApply(
            found ->
                ids.pick(
                    IntStream.range(0, ids.size())
                        .filter(id -> found.stateOf(id).reached(ErasureState.KEY_DESTROYED))
                        .toArray()));
  }

  private CompletableFuture<Long> punctured(KeyIds ids) {
    return ids.size() == 0
        ? CompletableFuture.completedFuture(0L)
        : keys.inspect(ids).thenApply(DestroyedKeys::countPunctured);
  }

  private static long countPunctured(byte[] answers) {
    long punctured = 0;
    for (byte answer : answers) {
      if (answer == KeyInspector.HAS_KEY) {
        throw Refusal.conflict(
            "A key shard can still unwrap an erased person's key, so no receipt is issued. Report"
                + " this as a fault.");
      }
      punctured += answer == KeyInspector.KEY_PUNCTURED ? 1 : 0;
    }
    return punctured;
  }

  private static KeyIds idsOf(ErasureEntries batch) {
    long[] ids = new long[2 * batch.size()];
    for (int i = 0; i < batch.size(); i++) {
      ids[2 * i] = batch.hi(i);
      ids[2 * i + 1] = batch.lo(i);
    }
    return new KeyIds(ids);
  }
}
