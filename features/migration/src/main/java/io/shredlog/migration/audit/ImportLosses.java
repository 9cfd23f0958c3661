package io.shredlog.migration.audit;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.Partitions;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyChanges;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.Life;
import java.util.List;
import java.util.Optional;

/**
 * Looks for {@link Losses} in plaintext that an import is about to seal, as a migration does in a
 * stream's. One thread uses it, and each call blocks.
 */
public final class ImportLosses {
  private final NodeContext node;
  private final Keys keys;
  private final Partitions partitions;
  private final LegalHolds holds;
  private final KeyChanges changes = new KeyChanges();

  public ImportLosses(NodeContext node, Keys keys, Partitions partitions) {
    this.node = node;
    this.keys = keys;
    this.partitions = partitions;
    this.holds = new LegalHolds(node);
  }

  /**
   * The first of some events of which a policy would destroy a value that is to stay. It refuses,
   * retriably, while it lacks the schema of any.
   */
  public Optional<Loss> firstIn(
      Partition partition, String policy, EventBatch events, int first, int end) {
    StreamRules rules = partition.rules(new AttachedPolicy(1, 1, policy));
    LegalHolds.Held held = holds.recent().join();
    if (held.people().isEmpty()
        && rules.policy().purposes().isEmpty()
        && !Life.anyIn(rules.erasureEntries())) {
      return Optional.empty();
    }
    partitions.learnOfErasures().join();
    var losses =
        new Losses(
            keys,
            new LedgerClient(node),
            rules.policy(),
            false,
            List.of(),
            held.people().keySet(),
            false);
    var window = new EventBatch();
    for (int next = first; next < end; next += window.count()) {
      window.clear();
      for (int event = next;
          event < end && window.sizeBytes() < MisplacedSearch.PAGE_BYTES;
          event++) {
        window.add(events, event);
      }
      Optional<Loss> loss = losses.anyIn(changesIn(window, rules, losses)).join();
      if (loss.isPresent()) {
        return loss;
      }
    }
    return Optional.empty();
  }

  private List<KeyChanges.Change> changesIn(EventBatch events, StreamRules rules, Losses losses) {
    try {
      return changes.in(events, Form.PRODUCED, null, rules, losses::mayComeWith);
    } catch (KeyChanges.UnknownSchemas unknown) {
      throw Refusal.unavailable(MissingSchemas.lacking(unknown.names()));
    }
  }
}
