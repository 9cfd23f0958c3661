package io.shredlog.imports.source;

import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** What a source has: its topics, their sizes and their producers. Calls block. */
public record SourceCatalog(Source source, Admin admin) {
  /** A broker's default for {@code file.delete.delay.ms}, which a deleted topic's files go by. */
  private static final String DELETION_DELAY = "log.segment.delete.delay.ms";

  private static final long KAFKAS_DELAY_MILLIS = 60_000;

  public String clusterId() {
    return String.valueOf(source.await(admin.describeCluster().clusterId()));
  }

  /** The ids of those that the source lets us see, but for its own, by name. */
  public SortedMap<String, Uuid> topics() {
    var ids = new TreeMap<String, Uuid>();
    source.await(admin.listTopics().listings()).forEach(one -> ids.put(one.name(), one.topicId()));
    return ids;
  }

  /** The topics that match, by name. A pattern that matches none is refused. */
  public SortedMap<String, TopicDescription> matching(NamePatterns patterns) {
    List<String> names =
        patterns.select(topics().keySet(), name -> name, "topic that the source shows this user");
    var described = source.describe(names);
    var found = new TreeMap<String, TopicDescription>();
    names.forEach(name -> found.put(name, described.apply(name)));
    return found;
  }

  public static Map<String, Integer> partitionsOf(Map<String, TopicDescription> topics) {
    return topics.values().stream()
        .collect(Collectors.toMap(TopicDescription::name, topic -> topic.partitions().size()));
  }

  public Collection<AclBinding> acls() {
    var answer = admin.describeAcls(AclBindingFilter.ANY).values();
    if (source.isDenied(answer) || source.failsWith(answer, SecurityDisabledException.class)) {
      throw Refusal.conflict(
          "The source shows no ACLs. It needs an authorizer, and the import's user needs Describe on the cluster.");
    }
    return source.await(answer);
  }

  /** The bytes of each topic's largest replicas, as far as the source will say. */
  public Map<String, Long> bytes() {

    Map<TopicPartition, Long> largest = new HashMap<>();
    folders().values().stream()
        .filter(answer -> !source.failsWith(answer, ApiException.class))
        .flatMap(answer -> source.await(answer).values().stream())
        .forEach(
            folder ->
                folder
                    .replicaInfos()
                    .forEach((of, replica) -> largest.merge(of, replica.size(), Math::max)));
    Map<String, Long> bytes = new HashMap<>();
    largest.forEach((of, size) -> bytes.merge(of.topic(), size, Long::sum));
    return bytes;
  }

  /** What the live brokers have files of. It refuses unless each answers for all its disks. */
  public SourceDisks disks() {
    Set<String> topics = new HashSet<>();
    var folders = folders();
    for (var answer : folders.values()) {
      if (source.failsWith(answer, ApiException.class)
          || source.await(answer).values().stream().anyMatch(folder -> folder.error() != null)) {
        throw Refusal.conflict(
            "A broker of the source doesn't say what is on its disks. Check them, and that the import's user has Describe on the cluster. Or see `shredlog copy write-off`.");
      }
      source
          .await(answer)
          .values()
          .forEach(folder -> folder.replicaInfos().keySet().forEach(of -> topics.add(of.topic())));
    }
    var all =
        admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true)).nodes();
    return new SourceDisks(
        topics,
        folders.keySet(),
        source.failsWith(all, UnsupportedVersionException.class)
            ? null
            : source.await(all).stream().map(Node::id).toList());
  }

  /**
   * The longest that any of these brokers keeps a deleted topic's files, without reporting them.
   */
  public Duration deletionDelay(Set<Integer> brokers) {
    var resources =
        brokers.stream()
            .map(id -> new ConfigResource(ConfigResource.Type.BROKER, id.toString()))
            .toList();
    long most = 0;
    for (var answer : admin.describeConfigs(resources).values().values()) {
      if (source.failsWith(answer, ApiException.class)) {
        throw Refusal.conflict(
            "A broker of the source doesn't say how long it keeps a deleted topic's files. Check that the import's user has DescribeConfigs on the cluster. Or see `shredlog copy write-off`.");
      }
      ConfigEntry delay = source.await(answer).get(DELETION_DELAY);
      most =
          Math.max(
              most,
              delay == null || delay.value() == null
                  ? KAFKAS_DELAY_MILLIS
                  : Long.parseLong(delay.value()));
    }
    return Duration.ofMillis(most);
  }

  private Map<Integer, KafkaFuture<Map<String, LogDirDescription>>> folders() {
    List<Integer> brokers =
        source.await(admin.describeCluster().nodes()).stream().map(Node::id).toList();
    return admin.describeLogDirs(brokers).descriptions();
  }

  /**
   * The topics that transactions have written to while their brokers remember, which is a day by
   * default. Each has its writers' transactional ids, where the source shows those.
   */
  public Map<String, Set<String>> transactionalWriters(Map<String, Integer> partitionsByTopic) {
    List<TopicPartition> all =
        partitionsByTopic.keySet().stream()
            .flatMap(topic -> Source.partitionsOf(topic, partitionsByTopic))
            .toList();
    var producers = admin.describeProducers(all);
    var listed = admin.listTransactions().all();
    Map<Long, String> names = new HashMap<>();
    if (!source.failsWith(listed, ApiException.class)) {
      source.await(listed).forEach(one -> names.put(one.producerId(), one.transactionalId()));
    }
    Map<String, Set<String>> writers = new HashMap<>();
    for (TopicPartition of : all) {
      var answer = producers.partitionResult(of);
      if (!source.failsWith(answer, UnsupportedVersionException.class)
          && !source.isDenied(answer)) {
        source.await(answer).activeProducers().stream()
            .filter(
                one ->
                    one.coordinatorEpoch().isPresent()
                        || one.currentTransactionStartOffset().isPresent())
            .map(one -> names.getOrDefault(one.producerId(), "producer " + one.producerId()))
            .forEach(name -> writers.computeIfAbsent(of.topic(), _ -> new TreeSet<>()).add(name));
      }
    }
    return writers;
  }
}
