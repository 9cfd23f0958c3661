package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Marks a stream that is about to be given a policy, or has just been. Its leaders put off any
 * event in which only that policy finds someone who has been readmitted. The order commits only if
 * its own mark still stands, so anyone may lift or replace one.
 *
 * @param token drawn for one request
 */
public record ExpectedPolicy(String streamId, String text, String token) implements PassingMark {
  /** By stream id. */
  public static final Table<ExpectedPolicy> TABLE =
      new Table<>("expected-policies", ExpectedPolicy.class);

  /** It outlasts the order, so that a {@code writers} which follows soon has nothing refused. */
  public static final Duration LEAST_LIFE = Duration.ofSeconds(15);

  public static @Nullable String textFor(Rows rows, String streamId) {
    ExpectedPolicy mark = rows.get(TABLE, streamId);
    return mark == null ? null : mark.text;
  }

  @Override
  public Table<ExpectedPolicy> table() {
    return TABLE;
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, streamId, this);
  }
}
