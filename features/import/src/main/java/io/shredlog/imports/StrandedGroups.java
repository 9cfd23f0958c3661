package io.shredlog.imports;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.partitions.LogBounds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Raises an alarm for each group of this node that a promoted stream has left behind: it has only
 * positions that were copied from the source, no member here, and events that the source lacks. It
 * asks the source nothing, so it outlives the import.
 */
public final class StrandedGroups {
  public static final Duration LOOK_EVERY = Duration.ofSeconds(5);
  private static final Duration ALARM_LIFE = Duration.ofSeconds(20);

  private final NodeContext node;
  private final LogBounds bounds;
  private final CommittedOffsets book;
  private final Loop loop;
  private boolean looking;

  /** Found at the last look. A consumer that has just moved gets until the next to commit. */
  private Set<Alarm> suspected = Set.of();

  StrandedGroups(NodeContext node, LogBounds bounds, CommittedOffsets book, Loop loop) {
    this.node = node;
    this.bounds = bounds;
    this.book = book;
    this.loop = loop;
  }

  public static Alarm alarm(String stream, String group) {
    String message =
        "Group '%s' is left at the import's source, where it gets no new events. Point its consumers at this cluster or, if it is no longer used, delete it at the source and here."
            .formatted(group);
    return Alarm.of("consumer-stranded", message).onStream(stream).about(group);
  }

  public static void raise(NodeContext node, Alarm alarm) {
    node.alarms().raise(alarm, ALARM_LIFE);
  }

  Timer start() {
    return loop.every(LOOK_EVERY, this::look);
  }

  private void look() {
    Image image = node.metadata().image();
    List<StreamInfo> promoted =
        image.all(StreamInfo.TABLE).stream()
            .filter(stream -> UsedOffsets.isImported(image, stream.id(), 0))
            .filter(stream -> !Import.refusesAppends(image, stream.name()))
            .toList();
    if (!looking && !promoted.isEmpty()) {
      looking = true;
      loop.when(
          book.unmovedHere().thenCompose(copies -> strandedOn(promoted, copies)),
          this::report,
          _ -> looking = false);
    }
  }

  private void report(Set<Alarm> found) {
    found.stream().filter(suspected::contains).forEach(alarm -> raise(node, alarm));
    suspected = found;
    looking = false;
  }

  private CompletableFuture<Set<Alarm>> strandedOn(
      List<StreamInfo> streams, List<Committed> copies) {
    Map<String, List<Committed>> byStream =
        copies.stream().collect(Collectors.groupingBy(Committed::stream));
    return Futures.all(
            streams.stream()
                .filter(stream -> byStream.containsKey(stream.name()))
                .map(stream -> strandedOn(stream, byStream.getOrDefault(stream.name(), List.of())))
                .toList())
        .thenApply(all -> all.stream().flatMap(List::stream).collect(Collectors.toSet()));
  }

  private CompletableFuture<List<Alarm>> strandedOn(StreamInfo stream, List<Committed> copies) {
    Import row = Import.of(node.metadata().image(), stream.name());
    List<Long> sourceEnds = row == null ? null : row.finalOffsets();
    // A partition whose leader is silent shows nothing, and hides no other.
    return Futures.all(
            stream.groups().stream()
                .map(partition -> bounds.end(partition).exceptionally(_ -> 0L))
                .toList())
        .thenApply(
            ends ->
                copies.stream()
                    .filter(
                        at ->
                            sourceEnds == null
                                ? at.offset() < ends.get(at.partition())
                                : hasGrown(sourceEnds, ends))
                    .map(at -> alarm(stream.name(), at.group()))
                    .toList());
  }

  private static boolean hasGrown(List<Long> before, List<Long> now) {
    return IntStream.range(0, now.size())
        .anyMatch(n -> now.get(n) > (n < before.size() ? before.get(n) : 0));
  }
}
