package io.shredlog.schemas;

import static java.util.stream.Collectors.toSet;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.schema.Payload;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ids that the followed registry has given to another schema than the cluster's. Events that
 * name one may be misread, and stored in the clear. So each is listed as a copy, and until that is
 * written off, erasures wait and no more such events are sealed on their way in.
 */
public final class ReusedSchemas {
  private static final String KIND = "reused-schema";
  private static final String ID_PREFIX = KIND + "-";

  private ReusedSchemas() {}

  /** Lists an id or a GUID, unless it is listed already. */
  public static void list(MetadataEdit tx, String name) {
    String description =
        "events that name schema %s, which the registry has reused, and that may have been misread"
            .formatted(name);
    PlaintextCopy.of(ID_PREFIX + name, KIND, description, null).listIn(tx);
  }

  /** Whether an id or a GUID has been listed, though it may have been written off since. */
  public static boolean wasListed(Rows rows, String name) {
    return rows.get(PlaintextCopy.TABLE, ID_PREFIX + name) != null;
  }

  /** Why these events may not be appended, if any of them names such a schema. */
  public static @Nullable String objection(Rows rows, StreamRules rules, EventBatch events) {
    List<PlaintextCopy> listed = rows.withPrefix(PlaintextCopy.TABLE, ID_PREFIX);
    if (listed.isEmpty()) {
      return null;
    }
    Set<String> ids =
        listed.stream()
            .filter(copy -> copy.writtenOff() == null)
            .map(PlaintextCopy::id)
            .collect(toSet());
    for (Payload part : List.of(rules.payload(true), rules.payload(false))) {
      for (int event = 0; event < events.count() && !ids.isEmpty(); event++) {
        part.locate(events, event);
        if (part.encoding() != Payload.Encoding.PLAIN
            && ids.contains(ID_PREFIX + part.schemaId())) {
          return "The registry has given the id %s to another schema than the cluster's, so these events can't be read. Register their schema under a new id, and see `shredlog copy list`."
              .formatted(part.schemaId());
        }
      }
    }
    return null;
  }
}
