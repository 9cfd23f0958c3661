package io.shredlog.imports.source;

import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** A source's consumer groups. Calls block. */
public record SourceGroups(Source source, Admin admin) {
  private static final String OFFSETS_TOPIC = "__consumer_offsets";

  /** The groups that the source lets us see, but for share groups, which commit no offsets. */
  public Collection<GroupListing> list() {
    return source.await(admin.listGroups().all()).stream()
        .filter(group -> group.type().orElse(null) != GroupType.SHARE)
        .toList();
  }

  public static Set<String> withMembers(Collection<GroupListing> groups) {
    return groups.stream()
        .filter(group -> group.groupState().orElse(null) != GroupState.EMPTY)
        .map(GroupListing::groupId)
        .collect(Collectors.toSet());
  }

  /**
   * For each topic, those of the groups that have a member which is assigned it. One that can't be
   * described as a consumer group is left out.
   */
  Map<String, Set<String>> assignedByTopic(Collection<GroupListing> groups) {
    Map<String, Set<String>> assigned = new HashMap<>();
    admin
        .describeConsumerGroups(withMembers(groups))
        .describedGroups()
        .forEach(
            (group, answer) -> {
              // The first is the client's word for a group of another protocol, such as Connect's.
              if (!source.failsWith(answer, IllegalArgumentException.class)
                  && !source.failsWith(answer, ApiException.class)) {
                source.await(answer).members().stream()
                    .flatMap(member -> member.assignment().topicPartitions().stream())
                    .forEach(
                        of ->
                            assigned.computeIfAbsent(of.topic(), _ -> new TreeSet<>()).add(group));
              }
            });
    return assigned;
  }

  /** For each topic, the groups of any kind that are reading it. */
  public Map<String, Set<String>> readersByTopic(Collection<GroupListing> listed) {
    Map<String, Set<String>> readers = assignedByTopic(listed);
    unmovableByTopic()
        .forEach(
            (topic, groups) -> readers.computeIfAbsent(topic, _ -> new TreeSet<>()).addAll(groups));
    return readers;
  }

  /**
   * For each topic, the groups that read it by a protocol which Shredlog lacks. A Streams job that
   * has stopped can go on by the classic one, but a share group's progress can't be copied.
   */
  public Map<String, Set<String>> unmovableByTopic() {
    Map<String, Set<String>> found = new HashMap<>();
    for (GroupListing group : source.await(admin.listGroups().all())) {
      topicsOfUnmovable(group)
          .forEach(
              topic -> found.computeIfAbsent(topic, _ -> new TreeSet<>()).add(group.groupId()));
    }
    return found;
  }

  private Stream<String> topicsOfUnmovable(GroupListing group) {
    String id = group.groupId();
    GroupType type = group.type().orElse(GroupType.CLASSIC);
    if (type == GroupType.SHARE) {
      var members = admin.describeShareGroups(List.of(id)).all();
      var offsets = admin.listShareGroupOffsets(Map.of(id, new ListShareGroupOffsetsSpec())).all();
      return Stream.concat(
              answered(members)
                  .flatMap(one -> one.members().stream())
                  .flatMap(member -> member.assignment().topicPartitions().stream()),
              answered(offsets).flatMap(positions -> positions.keySet().stream()))
          .map(TopicPartition::topic);
    }
    if (type == GroupType.STREAMS) {
      return answered(admin.describeStreamsGroups(List.of(id)).all())
          .filter(one -> !one.members().isEmpty())
          .flatMap(one -> one.subtopologies().stream())
          .flatMap(part -> part.sourceTopics().stream());
    }
    return Stream.empty();
  }

  private <T> Stream<T> answered(KafkaFuture<Map<String, T>> answer) {
    return source.failsWith(answer, ApiException.class)
        ? Stream.empty()
        : source.await(answer).values().stream();
  }

  /** For each topic, those of the groups that have a position in it. */
  public Map<String, Set<String>> placedByTopic(
      Collection<String> groups, Map<String, String> doubts) {
    Map<String, ListConsumerGroupOffsetsSpec> everything = new HashMap<>();
    groups.forEach(group -> everything.put(group, new ListConsumerGroupOffsetsSpec()));
    Map<String, Set<String>> placed = new HashMap<>();
    ask(everything, false, doubts)
        .forEach(
            (group, positions) ->
                positions.forEach(
                    (of, at) -> {
                      if (at != null) {
                        placed.computeIfAbsent(of.topic(), _ -> new TreeSet<>()).add(group);
                      }
                    }));
    return placed;
  }

  /**
   * Each group's offsets in these partitions, with null where it has committed nothing. An answer
   * lacks the partitions that an open transaction is committing.
   */
  public Map<String, Map<TopicPartition, OffsetAndMetadata>> positions(
      Map<String, List<TopicPartition>> partitionsByGroup, Map<String, String> doubts) {
    Map<String, ListConsumerGroupOffsetsSpec> asked = new HashMap<>();
    partitionsByGroup.forEach(
        (group, partitions) ->
            asked.put(group, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions)));
    return ask(asked, true, doubts);
  }

  /**
   * A group that gets no answer goes into {@code doubts}, with the cause, and holds up no other.
   */
  private Map<String, Map<TopicPartition, OffsetAndMetadata>> ask(
      Map<String, ListConsumerGroupOffsetsSpec> asked, boolean stable, Map<String, String> doubts) {
    Map<String, Map<TopicPartition, OffsetAndMetadata>> found = new HashMap<>();
    if (asked.isEmpty()) {
      return found;
    }
    var answers =
        admin.listConsumerGroupOffsets(
            asked, new ListConsumerGroupOffsetsOptions().requireStable(stable));
    for (String group : asked.keySet()) {
      var answer = answers.partitionsToOffsetAndMetadata(group);
      if (source.isDenied(answer)) {
        doubts.put(group, "The source denies the import Describe on it.");
        continue;
      }
      try {
        found.put(group, source.await(answer));
      } catch (Refusal unanswered) {
        doubts.put(group, unanswered.getMessage());
      }
    }
    return found;
  }

  /** Why {@link #list} may leave some out, which Kafka does without a word. */
  public Optional<String> doubt() {
    var options = new DescribeClusterOptions().includeAuthorizedOperations(true);
    var rights = admin.describeCluster(options).authorizedOperations();
    if (source.failsWith(rights, UnsupportedVersionException.class)) {
      return Optional.of("The source doesn't say what the import's user may see.");
    }
    Set<AclOperation> allowed = source.await(rights);
    if (allowed == null || !allowed.contains(AclOperation.DESCRIBE)) {
      return Optional.of("The import's user lacks Describe on the cluster.");
    }
    var topic =
        Objects.requireNonNull(
            admin.describeTopics(List.of(OFFSETS_TOPIC)).topicNameValues().get(OFFSETS_TOPIC));
    if (source.isDenied(topic)) {
      return Optional.of("The import's user lacks Describe on the topic " + OFFSETS_TOPIC + ".");
    }
    boolean leaderless =
        !source.failsWith(topic, UnknownTopicOrPartitionException.class)
            && source.await(topic).partitions().stream()
                .anyMatch(info -> info.leader() == null || info.leader().isEmpty());
    return leaderless
        ? Optional.of("A partition of " + OFFSETS_TOPIC + " has no leader.")
        : Optional.empty();
  }
}
