package io.shredlog.backup.server;

import io.shredlog.backup.server.BackupFact.NamesakeHad;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.migration.model.OrderedPolicy;

/** A takeover by release 0.3.0 gave a deleted stream the policy of a later one of its name. */
final class BorrowedPolicies {
  private static final String KIND = "borrowed-policy";

  /** By stream id, the text that an operator gave a takeover by 0.4.0 or 0.5.0 instead. */
  private static final Table<String> CHOSEN = new Table<>("chosen-policies", String.class);

  private BorrowedPolicies() {}

  /** Holds erasures up for each stream that has such a policy. */
  static void list(MetadataEdit tx, Catalogue catalogue) {
    for (NamesakeHad had : catalogue.all(NamesakeHad.class)) {
      StreamInfo stream = StreamInfo.withId(tx, had.streamId());
      OrderedPolicy ordered = OrderedPolicy.find(tx, had.streamId());
      String id = KIND + "-" + had.streamId().substring(0, 8);
      if (stream != null
          && ordered != null
          && ordered.beganWith() != null
          && had.equals(NamesakeHad.of(stream.id(), ordered.beganWith()))
          && tx.get(CHOSEN, stream.id()) == null
          && tx.get(PlaintextCopy.TABLE, id) == null) {
        String what =
            "whatever is personal in '%s' and clear by the policy that a takeover took from a later stream of that name, until you have checked that it fits and written this off"
                .formatted(stream.name());
        PlaintextCopy.of(id, KIND, what, stream.name()).saveIn(tx);
      }
    }
  }
}
