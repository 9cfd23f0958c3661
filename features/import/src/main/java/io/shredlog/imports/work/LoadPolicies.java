package io.shredlog.imports.work;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.ExpectedPolicy;
import io.shredlog.imports.Import;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The policies that an import's next events may be sealed by.
 *
 * <p>Invariant: each event is searched for losses under every policy that is ordered. A load enters
 * the log only if it was searched under all that are known then, and a policy's own search reads
 * the log to its end once every node knows that it is expected.
 *
 * @param expected see {@link ExpectedPolicy}
 */
record LoadPolicies(@Nullable String ordered, @Nullable String expected) {
  static LoadPolicies of(Rows rows, Import row) {
    StreamInfo stream = rows.get(StreamInfo.TABLE, row.stream());
    return stream == null
        ? new LoadPolicies(null, null)
        : new LoadPolicies(stream.policy(), ExpectedPolicy.textFor(rows, stream.id()));
  }

  /** The ordered one comes first. */
  List<String> texts() {
    return Stream.of(ordered, expected).filter(Objects::nonNull).distinct().toList();
  }

  boolean covers(LoadPolicies later) {
    return texts().containsAll(later.texts());
  }
}
