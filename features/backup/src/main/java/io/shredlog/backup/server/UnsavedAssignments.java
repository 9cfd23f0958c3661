package io.shredlog.backup.server;

import io.shredlog.backup.api.Manifest.Assigned;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.UnopenableException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the events in a chunk that were assigned out of quarantine, which backups before 0.3.0 did
 * not list. Such an event is saved under the key of someone whom it does not name.
 */
final class UnsavedAssignments {
  private static final int PAGE_BYTES = 384 << 10;

  private final Keys keys;
  private final Workers workers;
  private final StreamRules rules;
  private final EventBatch sealed = new EventBatch();
  private final EventBatch opened = new EventBatch();
  private final KeyBatch people = new KeyBatch();
  private final Opening opening = new Opening();
  private final SealPlan plan = SealPlan.forWindows();
  private final List<Assigned> found = new ArrayList<>();

  private UnsavedAssignments(Keys keys, Workers workers, StreamRules rules) {
    this.keys = keys;
    this.workers = workers;
    this.rules = rules;
  }

  static CompletableFuture<List<Assigned>> in(
      StoredPage chunk, Partition partition, Keys keys, Workers workers) {
    AttachedPolicy policy = partition.state().policy();
    if (policy == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    StreamRules rules = partition.rules(policy).assigning(StreamRules.Assigned.NONE);
    return partition
        .largeEvents()
        .run(
            workers,
            limit ->
                new UnsavedAssignments(keys, workers, rules)
                    .search(new StoredEvents(chunk, 0, Long.MAX_VALUE, limit)));
  }

  private CompletableFuture<List<Assigned>> search(StoredEvents source) {
    return Repeat.on(workers, () -> source.hasMore() ? step(source) : Repeat.STOP)
        .thenApply(_ -> found);
  }

  private CompletableFuture<Boolean> step(StoredEvents source) {
    source.decode(sealed.clear(), PAGE_BYTES);
    return Futures.done()
        .thenCompose(
            _ -> {
              opening.collect(sealed, people.clear());
              return keys.resolve(people, Keys.Need.FIND, Keys.Urgency.BULK);
            })
        .thenComposeAsync(_ -> keys.open(opening, people, true, opened.clear(), workers), workers)
        .thenApply(_ -> judge(source))
        // An event that does not open must not keep the rest from being restored.
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof UnopenableException
                    ? Repeat.AGAIN
                    : CompletableFuture.failedFuture(error))
        .whenComplete((_, _) -> people.clear());
  }

  private boolean judge(StoredEvents source) {
    plan.scan(rules, opened, Form.MASKED, new KeyBatch());
    source.resumeAfter(plan);
    for (int event = 0; event < opened.count(); event++) {
      List<KeyId> owners = plan.unnamedOwners(event, opening);
      if (!owners.isEmpty()) {
        found.add(new Assigned(opened.offset(event), owners.stream().map(KeyId::hex).toList()));
      }
    }
    return true;
  }
}
