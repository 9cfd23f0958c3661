package io.shredlog.cluster;

import java.util.List;

/**
 * A named set of metadata rows with text keys. Rows are immutable records, stored as CBOR. They end
 * with the cluster, unless the table is {@link #lasting}.
 */
public record Table<V>(String name, Class<V> type) {
  // The name says it, so that a takeover needs no list of tables, nor their classes.
  private static final String LASTING = "lasting/";
  private static final String BY_STREAM = LASTING + "stream/";
  private static final String REVOKED = LASTING + "revoked-";

  /**
   * A table that a takeover brings back as it last was, however old its backup, in place of the
   * drill's rows. An edit that writes it completes only once most of the keepers have saved it,
   * which needs release 0.4.0. Rows that name nodes, offsets or work in progress don't belong in
   * one.
   */
  public static <V> Table<V> lasting(String name, Class<V> type) {
    return new Table<>(LASTING + name, type);
  }

  /** The same, for keys that start with a stream's id. A row comes back only if its stream does. */
  public static <V> Table<V> lastingByStream(String name, Class<V> type) {
    return new Table<>(BY_STREAM + name, type);
  }

  /** The same, for what must never be undone. A drill's own rows stay beside those. */
  public static <V> Table<V> lastingRevocations(String name, Class<V> type) {
    return new Table<>(REVOKED + name, type);
  }

  /** Whether a takeover drops the drill's rows of the table of that name. */
  public static boolean isReplaced(String name) {
    return lasts(name) && !name.startsWith(REVOKED);
  }

  /** Whether the table of that name is of any lasting kind. */
  public static boolean lasts(String name) {
    return name.startsWith(LASTING);
  }

  /** Whether a row comes back in a takeover that restores those streams. */
  public static boolean lasts(String name, String key, List<String> streamIds) {
    return name.startsWith(BY_STREAM) ? streamIds.stream().anyMatch(key::startsWith) : lasts(name);
  }
}
