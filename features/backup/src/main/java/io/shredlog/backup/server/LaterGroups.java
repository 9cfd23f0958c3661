package io.shredlog.backup.server;

import io.shredlog.cluster.BegunGroups;
import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.DoubtedStarts;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Readership;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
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
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a position to each group of a {@code latest} consumer that the backup has none for. With
 * none it would begin afresh, and skip what was appended between the takeover and its return.
 */
record LaterGroups(NodeContext node, String principal) {
  private static final int PAGE_BYTES = 256 << 10;

  /** Such consumers' readerships on the clusters that were taken over, by their keys here. */
  private static final Table<Readership> EARLIER =
      new Table<>("earlier-readerships", Readership.class);

  /**
   * A group in one partition.
   *
   * @param begun whether it began at the end and lost no position. Any other may have been
   *     anywhere.
   * @param follows whether an import's source may have a position for it, which then stands
   */
  record Seat(String group, StreamInfo stream, int partition, boolean begun, boolean follows) {
    OffsetRoutes.Committed at(long offset) {
      var own = new OffsetRoutes.Committed(group, stream.name(), partition, offset, "");
      return follows ? own.asCopied() : own;
    }
  }

  /** Those of the groups that the old cluster had on the restored streams. */
  static List<Seat> seatsIn(Rows old, Rows restored) {
    var seats = new ArrayList<Seat>();
    for (StreamInfo stream : restored.all(StreamInfo.TABLE)) {
      Set<String> doubted = DoubtedStarts.on(old, lastId(old, stream));
      var begun = new TreeSet<>(BegunGroups.of(old, lastId(old, stream)));
      begun.removeAll(doubted);
      var groups = new TreeSet<>(begun);
      groups.addAll(doubted);
      readersOf(old, stream).forEach(reader -> groups.addAll(reader.groups()));
      boolean follows =
          PlaintextCopy.isOutstanding(restored, PlaintextCopy.idOfSource(stream.id()));
      for (String group : groups) {
        for (int partition = 0; partition < stream.partitions(); partition++) {
          seats.add(new Seat(group, stream, partition, begun.contains(group), follows));
        }
      }
    }
    return seats;
  }

  /** Keeps their names, for another takeover from the same backup. */
  static void inherit(MetadataEdit tx, Rows old) {
    for (StreamInfo stream : tx.all(StreamInfo.TABLE)) {
      BegunGroups.add(tx, stream, BegunGroups.of(old, lastId(old, stream)));
      DoubtedStarts.add(tx, stream, DoubtedStarts.on(old, lastId(old, stream)));
      Map<String, Set<String>> groups = new TreeMap<>();
      for (Readership reader : readersOf(old, stream)) {
        groups.computeIfAbsent(reader.consumer(), _ -> new TreeSet<>()).addAll(reader.groups());
      }
      groups.forEach(
          (consumer, all) -> {
            var reader = new Readership(stream.id(), consumer, List.copyOf(all), false);
            tx.put(EARLIER, reader.key(), reader);
          });
    }
  }

  /** Groups go by the name, which another stream may have taken. */
  private static String lastId(Rows old, StreamInfo stream) {
    return Objects.requireNonNullElse(old.get(StreamInfo.TABLE, stream.name()), stream).id();
  }

  private static List<Readership> readersOf(Rows old, StreamInfo stream) {
    String id = lastId(old, stream);
    var readers = new ArrayList<>(old.withPrefix(EARLIER, ConsumerInfo.keyOf(id, "")));
    for (Readership reader : Readership.of(old, id)) {
      ConsumerInfo consumer = old.get(ConsumerInfo.TABLE, reader.key());
      if (consumer != null && consumer.habits().start() == ConsumerInfo.Start.LATEST) {
        readers.add(reader);
      }
    }
    return readers;
  }

  /** Puts those that have no position at the backup's end or start. Call it before any append. */
  CompletableFuture<Void> place(List<Seat> seats) {
    if (seats.isEmpty()) {
      return Futures.done();
    }
    Map<GroupId, CompletableFuture<Long>> ends = new HashMap<>();
    Map<GroupId, CompletableFuture<Long>> starts = new HashMap<>();
    Function<Seat, CompletableFuture<Long>> bound =
        seat -> {
          GroupId log = seat.stream.group(seat.partition);
          return seat.begun
              ? ends.computeIfAbsent(log, _ -> LogBounds.end(node, log))
              : starts.computeIfAbsent(log, _ -> LogBounds.start(node, log));
        };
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
                        .map(seat -> bound.apply(seat).thenApply(seat::at))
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
