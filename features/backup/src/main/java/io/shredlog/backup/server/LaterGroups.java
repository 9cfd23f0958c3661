package io.shredlog.backup.server;

import io.shredlog.cluster.BegunGroups;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.partitions.LogBounds;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a position to each group that began at the {@code latest} after the backup. With none it
 * would begin afresh, and skip what was appended between the takeover and its return.
 */
record LaterGroups(NodeContext node, String principal) {
  private static final int PAGE_BYTES = 256 << 10;

  /** A group in one partition. */
  record Seat(String group, StreamInfo stream, int partition) {
    OffsetRoutes.Committed at(long offset) {
      return new OffsetRoutes.Committed(group, stream.name(), partition, offset, "");
    }
  }

  /** Those of the groups that had begun so on the old cluster. */
  static List<Seat> seatsIn(Rows old, List<StreamInfo> restored) {
    var seats = new ArrayList<Seat>();
    for (StreamInfo stream : restored) {
      for (String group : new TreeSet<>(groupsOf(old, stream))) {
        IntStream.range(0, stream.partitions())
            .forEach(partition -> seats.add(new Seat(group, stream, partition)));
      }
    }
    return seats;
  }

  /** Keeps their names, for another takeover from the same backup. */
  static void inherit(MetadataEdit tx, Rows old) {
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      BegunGroups.add(tx, stream, groupsOf(old, stream));
    }
  }

  private static Set<String> groupsOf(Rows old, StreamInfo stream) {
    // Groups go by the name, which another stream may have taken.
    String id = Objects.requireNonNullElse(old.get(StreamInfo.TABLE, stream.name()), stream).id();
    return BegunGroups.knownOn(old, id);
  }

  /** Puts those that have no position at the backup's end. Call it before any append. */
  CompletableFuture<Void> place(List<Seat> seats) {
    if (seats.isEmpty()) {
      return Futures.done();
    }
    Map<GroupId, CompletableFuture<Long>> ends = new HashMap<>();
    return node.admin()
        .call(principal, OffsetRoutes.LIST, Nothing.NOTHING)
        .thenApply(
            offsets ->
                Stream.of(offsets)
                    .map(OffsetRoutes.Committed::withdrawn)
                    .collect(Collectors.toSet()))
        .thenCompose(
            taken ->
                Futures.all(
                    seats.stream()
                        .filter(seat -> !taken.contains(seat.at(0).withdrawn()))
                        .map(
                            seat ->
                                ends.computeIfAbsent(
                                        seat.stream.group(seat.partition),
                                        group -> LogBounds.end(node, group))
                                    .thenApply(seat::at))
                        .toList()))
        .thenCompose(this::set);
  }

  /**
   * Another call may have finished the takeover, and then these ends are no longer the backup's.
   */
  private CompletableFuture<Void> set(List<OffsetRoutes.Committed> ends) {
    if (ends.isEmpty()) {
      return Futures.done();
    }
    var page = OffsetRoutes.Offsets.pageOf(ends, PAGE_BYTES);
    return node.metadata()
        .latest()
        .thenAccept(Drills::requireLoaded)
        .thenCompose(_ -> node.admin().call(principal, OffsetRoutes.SET, page))
        .thenComposeAsync(
            _ -> set(ends.subList(page.offsets().size(), ends.size())),
            node.env().threads().bulk());
  }
}
