package io.shredlog.cluster.marks;

import java.util.List;
import java.util.SortedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which keys have values in a stream that its policy gives to someone else. Destroying such a
 * key would take them from a living person. It is part of the stream's {@link MovingValues}.
 *
 * @param searchedVersion the version of the policy for which nothing more need be searched
 */
public record OthersValues(int searchedVersion, List<Holders> holders) {
  public static final OthersValues NONE = new OthersValues(0, List.of());

  /**
   * Some keys that may have such values.
   *
   * @param keys purposes, or {@link KeyMove#OWN}
   * @param filter a {@link KeyFilter} of their ids, or null if they may be anyone's
   * @param searching whether a search is yet to say whose they are
   */
  public record Holders(SortedSet<String> keys, @Nullable String filter, boolean searching) {}

  /** Holders that stand, with what an operator must do to end that. */
  public record Pending(String stream, Holders holders, String wayOn) {}

  public boolean isSearching() {
    return holders.stream().anyMatch(Holders::searching);
  }

  public OthersValues with(Holders more) {
    return more.keys.isEmpty()
        ? this
        : new OthersValues(
            searchedVersion, Stream.concat(holders.stream(), Stream.of(more)).distinct().toList());
  }

  /** With what a search has found open to question again. It stands until the next one ends. */
  public OthersValues awaitingSearch() {
    return new OthersValues(
        searchedVersion,
        holders.stream()
            .map(one -> one.filter == null ? one : new Holders(one.keys, one.filter, true))
            .toList());
  }

  /**
   * With a search's result in place of what awaited it.
   *
   * @param filter null if no search will be made
   */
  public OthersValues searched(int version, @Nullable String filter) {
    return new OthersValues(
        version,
        holders.stream()
            .map(one -> one.searching ? new Holders(one.keys, filter, false) : one)
            .filter(one -> !"".equals(one.filter))
            .distinct()
            .toList());
  }
}
