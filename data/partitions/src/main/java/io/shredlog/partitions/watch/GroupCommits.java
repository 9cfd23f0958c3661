package io.shredlog.partitions.watch;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.readers.AskedGroups;
import io.shredlog.cluster.readers.Readership;
import io.shredlog.cluster.readers.UnclaimedGroup;
import io.shredlog.env.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What some groups have committed on one stream.
 *
 * @param byGroup offsets by partition. A group whose coordinator didn't answer is left out.
 */
public record GroupCommits(Map<String, Map<Integer, Long>> byGroup) {
  /**
   * About some partitions, or else all. A group that has committed only on others gives one of
   * those, so that it isn't taken for one that never commits.
   *
   * @param onlyAsked those of the groups whose declared starts don't count until they commit
   */
  public record Question(
      String streamId,
      String stream,
      List<String> groups,
      @Nullable List<Integer> partitions,
      @Nullable List<String> onlyAsked) {}

  /** A node asks this of itself, and its Kafka listener asks the groups' coordinators. */
  public static final Method<Question, GroupCommits> ASK =
      Method.of("groups.commits", Method.Lane.BULK, Question.class, GroupCommits.class);

  /** How long the coordinators have to answer. */
  public static final Duration LIMIT = Duration.ofSeconds(2);

  public static final GroupCommits NONE = new GroupCommits(Map.of());

  /** Asks for the groups of the stream's consumers. It never fails. */
  static CompletableFuture<GroupCommits> ask(
      NodeContext node, String streamId, String stream, @Nullable List<Integer> partitions) {
    List<String> groups = groupsOn(node, streamId);
    var onlyAsked = new TreeSet<>(groups);
    committing(node.metadata().image(), streamId).forEach(onlyAsked::remove);
    return groups.isEmpty()
        ? CompletableFuture.completedFuture(NONE)
        : node.env()
            .rpc()
            .call(
                node.env().self(),
                ASK,
                new Question(
                    streamId,
                    stream,
                    groups,
                    partitions,
                    onlyAsked.isEmpty() ? null : List.copyOf(onlyAsked)),
                LIMIT.plusSeconds(1))
            .exceptionally(_ -> NONE);
  }

  static List<String> groupsOn(NodeContext node, String streamId) {
    Image image = node.metadata().image();
    return Stream.concat(
            committing(image, streamId),
            Readership.of(image, streamId).stream()
                .flatMap(row -> AskedGroups.countingFor(row, image).stream()))
        .distinct()
        .toList();
  }

  private static Stream<String> committing(Image image, String streamId) {
    return Stream.concat(
        Readership.of(image, streamId).stream().flatMap(row -> row.groups().stream()),
        UnclaimedGroup.on(image, streamId).stream());
  }

  /** The answer to a {@link Question} about some of these partitions. */
  GroupCommits about(List<Integer> partitions) {
    Set<Integer> wanted = Set.copyOf(partitions);
    Map<String, Map<Integer, Long>> narrowed = new TreeMap<>();
    byGroup.forEach(
        (group, offsets) -> {
          var these = new TreeMap<>(offsets);
          var any = these.firstEntry();
          these.keySet().retainAll(wanted);
          narrowed.put(group, these.isEmpty() && any != null ? Map.ofEntries(any) : these);
        });
    return new GroupCommits(narrowed);
  }
}
