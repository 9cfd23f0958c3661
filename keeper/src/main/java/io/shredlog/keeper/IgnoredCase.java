package io.shredlog.keeper;

import io.shredlog.cluster.Table;

/**
 * A stream whose policy ignored letter case, and whose events may outlive it in a backup. While any
 * such row exists, an erasure covers the id in lower case too.
 */
public record IgnoredCase(String streamId) {
  /** By stream id. */
  public static final Table<IgnoredCase> TABLE = new Table<>("ignored-case", IgnoredCase.class);
}
