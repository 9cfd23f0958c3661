package io.shredlog.imports;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsResult;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A topic of another Kafka cluster, which is only ever read. Calls block. Thread-safe. */
final class SourceTopic implements AutoCloseable {
  // Other settings can make the client read files, load classes or call other hosts, so they aren't
  // offered.
  private static final Set<String> SETTINGS =
      Set.of(
          "client.dns.lookup",
          "sasl.jaas.config",
          "sasl.mechanism",
          "security.protocol",
          "ssl.cipher.suites",
          "ssl.enabled.protocols",
          "ssl.endpoint.identification.algorithm",
          "ssl.key.password",
          "ssl.keystore.certificate.chain",
          "ssl.keystore.key",
          "ssl.keystore.type",
          "ssl.protocol",
          "ssl.truststore.certificates",
          "ssl.truststore.type");
  private static final Pattern LOGIN =
      Pattern.compile(
          "\\s*org\\.apache\\.kafka\\.common\\.security\\.(plain\\.Plain|scram\\.Scram)LoginModule\\s.*",
          Pattern.DOTALL);

  private static final String OFFSETS_TOPIC = "__consumer_offsets";

  /** A fetch is bounded only while it is compressed, so this is what bounds a poll's memory. */
  private static final int RECORDS_PER_POLL = 16;

  private final Import.Address address;
  private final Map<String, String> settings;
  private final Admin admin;

  /** Refuses settings that are wrong. It does not wait for a connection. */
  SourceTopic(Import.Address address, Map<String, String> settings) {
    for (String name : settings.keySet()) {
      if (!SETTINGS.contains(name)) {
        throw Refusal.invalid(
            "An import doesn't take the setting %s. It takes %s."
                .formatted(name, String.join(", ", new TreeSet<>(SETTINGS))));
      }
    }
    String login = settings.get("sasl.jaas.config");
    if (login != null && !LOGIN.matcher(login).matches()) {
      throw Refusal.invalid("An import logs in by PlainLoginModule or ScramLoginModule. Use one.");
    }
    this.address = address;
    this.settings = settings;
    try {
      this.admin = Admin.create(settings(Map.of()));
    } catch (KafkaException e) {
      // The client's own message can quote a password.
      String suspect =
          settings.keySet().stream()
              .filter(name -> String.valueOf(e.getMessage()).contains("configuration " + name))
              .findFirst()
              .orElse("the host name, and the source's login and certificates");
      throw Refusal.invalid("Can't make a client for %s. Check %s.".formatted(address, suspect));
    }
  }

  TopicPartition partition(int index) {
    return new TopicPartition(address.topic(), index);
  }

  TopicDescription describe() {
    String topic = address.topic();
    return await(
        Objects.requireNonNull(admin.describeTopics(List.of(topic)).topicNameValues().get(topic)));
  }

  /** Stops the import unless the topic is the one that it began with. */
  void requireUnchanged(Import row) {
    TopicDescription now = describe();
    if (!row.isOf(now)) {
      throw new ImportStopped(
          "The source's topic was deleted and made again. Import it into a new stream.");
    }
    if (now.partitions().size() > row.startOffsets().size()) {
      throw new ImportStopped(
          "The source's topic has more partitions now. Import it into a new stream.");
    }
  }

  /**
   * Each partition's high watermark. A broker that is cut off from its controller goes on calling
   * itself the leader, so every replica's broker is asked who leads, and the highest end counts.
   */
  List<Long> ends(int partitions) {
    List<Long> ends = new ArrayList<>(offsets(partitions, OffsetSpec.latest()));
    Map<Node, List<TopicPartition>> replicas = new HashMap<>();
    for (TopicPartitionInfo info : describe().partitions()) {
      if (info.partition() < partitions && info.replicas().size() > 1) {
        info.replicas().stream()
            .filter(broker -> !broker.isEmpty())
            .forEach(
                broker ->
                    replicas
                        .computeIfAbsent(broker, _ -> new ArrayList<>())
                        .add(partition(info.partition())));
      }
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var views =
          replicas.entrySet().stream()
              .map(held -> threads.submit(() -> endsAccordingTo(held.getKey(), held.getValue())))
              .toList();
      for (var view : views) {
        await(view)
            .forEach(
                (of, end) -> ends.set(of.partition(), Math.max(end, ends.get(of.partition()))));
      }
    }
    return ends;
  }

  private Map<TopicPartition, Long> endsAccordingTo(Node broker, List<TopicPartition> held) {
    var consumer =
        consumer(Map.of("bootstrap.servers", Utils.formatAddress(broker.host(), broker.port())));
    try {
      consumer.assign(held);
      return consumer.endOffsets(held);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  /**
   * Refuses, for now, if one broker's word that a partition lacks an offset is not the source's.
   */
  void requireLacking(int partition, long offset) {
    if (offset <= ends(partition + 1).get(partition)
        && offset >= offsets(partition + 1, OffsetSpec.earliest()).get(partition)) {
      throw Refusal.unavailable(
          "The brokers of %s disagree about partition %d. Check that each reaches its controller."
              .formatted(address, partition));
    }
  }

  /**
   * Each partition's offset, on one broker's word. The latest is the high watermark, past any open
   * transaction.
   */
  List<Long> offsets(int partitions, OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    IntStream.range(0, partitions).forEach(index -> asked.put(partition(index), which));
    var found = await(admin.listOffsets(asked).all());
    return IntStream.range(0, partitions)
        .mapToObj(index -> Objects.requireNonNull(found.get(partition(index))).offset())
        .toList();
  }

  /** The topic's settings, or null if the source won't show them. */
  @Nullable Config settings() {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, address.topic());
    var found = Objects.requireNonNull(admin.describeConfigs(List.of(topic)).values().get(topic));
    return isDenied(found) ? null : await(found);
  }

  /** The groups that the source lets us see, but for share groups, which commit no offsets. */
  Collection<GroupListing> groups() {
    return await(admin.listGroups().all()).stream()
        .filter(group -> group.type().orElse(null) != GroupType.SHARE)
        .toList();
  }

  /**
   * Those of the groups that have a member which is assigned the topic. One that can't be described
   * as a consumer group is left out.
   */
  Set<String> withMembersOnTheTopic(Collection<GroupListing> groups) {
    List<String> active =
        groups.stream()
            .filter(group -> group.groupState().orElse(null) != GroupState.EMPTY)
            .map(GroupListing::groupId)
            .toList();
    var described = admin.describeConsumerGroups(active).describedGroups();
    return described.entrySet().stream()
        .filter(group -> !failsWith(group.getValue(), ApiException.class))
        .filter(
            group ->
                await(group.getValue()).members().stream()
                    .flatMap(member -> member.assignment().topicPartitions().stream())
                    .anyMatch(partition -> partition.topic().equals(address.topic())))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Those of the groups that have a position in the topic, as far as the source will say. */
  Set<String> withPositions(int partitions, Collection<GroupListing> groups) {
    Set<String> names = groups.stream().map(GroupListing::groupId).collect(Collectors.toSet());
    if (names.isEmpty()) {
      return names;
    }
    var answers = groupOffsets(partitions, names);
    return names.stream()
        .filter(group -> !isDenied(answers.partitionsToOffsetAndMetadata(group)))
        .filter(
            group ->
                await(answers.partitionsToOffsetAndMetadata(group)).values().stream()
                    .anyMatch(Objects::nonNull))
        .collect(Collectors.toSet());
  }

  /** Why {@link #groups} may leave some out, which Kafka does without a word. */
  Optional<String> doubtAboutGroups() {
    var options = new DescribeClusterOptions().includeAuthorizedOperations(true);
    var rights = admin.describeCluster(options).authorizedOperations();
    if (failsWith(rights, UnsupportedVersionException.class)) {
      return Optional.of("The source doesn't say what the import's user may see.");
    }
    Set<AclOperation> allowed = await(rights);
    if (allowed == null || !allowed.contains(AclOperation.DESCRIBE)) {
      return Optional.of("The import's user lacks Describe on the cluster.");
    }
    var topic =
        Objects.requireNonNull(
            admin.describeTopics(List.of(OFFSETS_TOPIC)).topicNameValues().get(OFFSETS_TOPIC));
    if (isDenied(topic)) {
      return Optional.of("The import's user lacks Describe on the topic " + OFFSETS_TOPIC + ".");
    }
    boolean leaderless =
        !failsWith(topic, UnknownTopicOrPartitionException.class)
            && await(topic).partitions().stream()
                .anyMatch(info -> info.leader() == null || info.leader().isEmpty());
    return leaderless
        ? Optional.of("A partition of " + OFFSETS_TOPIC + " has no leader.")
        : Optional.empty();
  }

  /**
   * Asks for these groups' offsets on the topic. A group's answer has every partition, with null
   * where it has committed nothing, or lacks those that an open transaction is committing.
   */
  ListConsumerGroupOffsetsResult groupOffsets(int partitions, Set<String> groups) {
    var spec =
        new ListConsumerGroupOffsetsSpec()
            .topicPartitions(IntStream.range(0, partitions).mapToObj(this::partition).toList());
    return admin.listConsumerGroupOffsets(
        groups.stream().collect(Collectors.toMap(group -> group, _ -> spec)),
        new ListConsumerGroupOffsetsOptions().requireStable(true));
  }

  /** Waits for an answer, and says whether the source's ACLs withheld it. */
  boolean isDenied(KafkaFuture<?> answer) {
    return failsWith(answer, AuthorizationException.class);
  }

  private boolean failsWith(KafkaFuture<?> answer, Class<? extends Exception> failure) {
    return await(
        answer
            .toCompletionStage()
            .handle((_, e) -> e != null && failure.isInstance(Futures.cause(e)))
            .toCompletableFuture());
  }

  /** A consumer of committed events that belongs to no group and never resets its position. */
  KafkaConsumer<ByteBuffer, ByteBuffer> consumer() {
    var reading =
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "none",
            "fetch.max.bytes",
            2 << 20,
            "fetch.max.wait.ms",
            100,
            "max.partition.fetch.bytes",
            1 << 20,
            "max.poll.records",
            RECORDS_PER_POLL,
            "receive.buffer.bytes",
            -1);
    return consumer(reading);
  }

  private KafkaConsumer<ByteBuffer, ByteBuffer> consumer(Map<String, ?> more) {
    return new KafkaConsumer<>(
        settings(more), new ByteBufferDeserializer(), new ByteBufferDeserializer());
  }

  /** A failure of the Kafka client, in words that are safe to show. */
  Refusal explain(Throwable failure) {
    return switch (Futures.cause(failure)) {
      case Refusal ours -> ours;
      case UnknownTopicOrPartitionException _ ->
          Refusal.notFound("There is no " + address + ". Check its name.");
      case InvalidTopicException _ ->
          Refusal.invalid(
              "'%s' is not a topic's name. Import one topic at a time: there are no lists or patterns."
                  .formatted(address.topic()));
      case SslAuthenticationException _ ->
          Refusal.invalid(
              "The TLS handshake for %s failed. Check the trust and key stores, and that the source's certificate has that host name."
                  .formatted(address));
      case AuthenticationException _ ->
          Refusal.invalid(
              "The login for %s failed. Check the user, the password and sasl.mechanism."
                  .formatted(address));
      case AuthorizationException _ ->
          Refusal.invalid(
              "Reading "
                  + address
                  + " was denied. Check its name. Allow Read on it, and Describe on its groups.");
      case Throwable other ->
          Refusal.conflict(
              "Can't read %s (%s). Check that it is up, and that its port speaks %s. For another protocol, set security.protocol in --source-config."
                  .formatted(
                      address,
                      other.getClass().getSimpleName(),
                      settings.getOrDefault("security.protocol", "PLAINTEXT")));
    };
  }

  /** Waits for a future. Being interrupted is a failure, and leaves the thread interrupted. */
  <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw explain(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Refusal.unavailable("The node is stopping. Try another.");
    }
  }

  private Map<String, Object> settings(Map<String, ?> more) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", address.servers());
    all.put("client.id", "shredlog-import");
    all.put("request.timeout.ms", 5000);
    all.put("default.api.timeout.ms", 8000);
    all.put("allow.auto.create.topics", false);
    all.put("enable.metrics.push", false);
    all.put("metric.reporters", "");
    all.putAll(more);
    return all;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
