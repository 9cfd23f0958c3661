package io.shredlog.imports.source;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.Setbacks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Another Kafka cluster, which is only ever read. A question about many topics is one request,
 * whose answer gives each topic's part or throws that topic's refusal. Calls block. Thread-safe.
 */
public final class Source implements AutoCloseable {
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

  public static final String CLIENT_ID = "shredlog-import";

  private static final int RECORDS_PER_POLL = 16;

  private final String servers;
  private final Map<String, String> settings;
  private final Admin admin;
  private final Semaphore turnAtLargeEvents = new Semaphore(1, true);

  /** Refuses settings that are wrong. It does not wait for a connection. */
  public Source(String servers, Map<String, String> settings) {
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
    this.servers = servers;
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
      throw Refusal.invalid("Can't make a client for %s. Check %s.".formatted(servers, suspect));
    }
  }

  public String servers() {
    return servers;
  }

  /** Each reader copies an event several times, so only one at a time may work on large ones. */
  Semaphore turnAtLargeEvents() {
    return turnAtLargeEvents;
  }

  public SourceTopic topic(String name) {
    return new SourceTopic(this, name);
  }

  public SourceCatalog catalog() {
    return new SourceCatalog(this, admin);
  }

  public SourcePulse pulse(Map<String, Integer> partitionsByTopic) {
    return SourcePulse.of(this, admin, partitionsByTopic);
  }

  public SourceGroups groups() {
    return new SourceGroups(this, admin);
  }

  public Function<String, TopicDescription> describe(Collection<String> topics) {
    var found = admin.describeTopics(topics).topicNameValues();
    return topic -> await(topic, Objects.requireNonNull(found.get(topic)));
  }

  /** With what the user may do to each topic, unless the source is too old to say. */
  public Function<String, KafkaFuture<TopicDescription>> describeWithRights(
      Collection<String> topics) {
    var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    var full = admin.describeTopics(topics, options).topicNameValues();
    var bare = admin.describeTopics(topics).topicNameValues();
    return topic -> {
      var answer = Objects.requireNonNull(full.get(topic));
      return failsWith(answer, UnsupportedVersionException.class)
          ? Objects.requireNonNull(bare.get(topic))
          : answer;
    };
  }

  /** Stops each import whose topic is not the one that it began with. */
  void requireUnchanged(Collection<Import> rows, Setbacks setbacks) {
    var topics = describe(Import.topicsOf(rows).keySet());
    setbacks.attemptEach(rows, row -> row.requireOf(topics.apply(row.topic())));
  }

  /** The same, with a setback too for each that lacks some of its topic's partitions. */
  public void requireWhole(Collection<Import> rows, Setbacks setbacks) {
    var topics = describe(Import.topicsOf(rows).keySet());
    setbacks.attemptEach(rows, row -> row.requireAllOf(topics.apply(row.topic())));
  }

  /**
   * Each partition's high watermark. A broker that is cut off from its controller goes on calling
   * itself the leader, so every replica's broker is asked who leads, and the highest end counts.
   */
  public Function<String, List<Long>> ends(Map<String, Integer> partitionsByTopic) {
    var latest = offsets(partitionsByTopic, OffsetSpec.latest());
    var topics = describe(partitionsByTopic.keySet());
    Map<Node, List<TopicPartition>> replicas = new HashMap<>();
    Map<TopicPartition, Long> highest = new HashMap<>();
    Map<String, Refusal> refused = new HashMap<>();
    partitionsByTopic.forEach(
        (topic, partitions) -> {
          try {
            List<Long> ends = latest.apply(topic);
            IntStream.range(0, ends.size())
                .forEach(n -> highest.put(new TopicPartition(topic, n), ends.get(n)));
            for (TopicPartitionInfo info : topics.apply(topic).partitions()) {
              if (info.partition() < partitions && info.replicas().size() > 1) {
                var partition = new TopicPartition(topic, info.partition());
                info.replicas().stream()
                    .filter(broker -> !broker.isEmpty())
                    .forEach(
                        broker ->
                            replicas
                                .computeIfAbsent(broker, _ -> new ArrayList<>())
                                .add(partition));
              }
            }
          } catch (Refusal e) {
            refused.put(topic, e);
          }
        });
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var views =
          replicas.entrySet().stream()
              .map(held -> threads.submit(() -> endsAccordingTo(held.getKey(), held.getValue())))
              .toList();
      views.forEach(view -> await(view).forEach((of, end) -> highest.merge(of, end, Math::max)));
    }
    return topic -> {
      if (refused.containsKey(topic)) {
        throw refused.get(topic);
      }
      return partitionsOf(topic, partitionsByTopic)
          .map(of -> highest.getOrDefault(of, 0L))
          .toList();
    };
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
   * Each partition's offset, on one broker's word. The latest is the high watermark, past any open
   * transaction.
   */
  public Function<String, List<Long>> offsets(
      Map<String, Integer> partitionsByTopic, OffsetSpec which) {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    partitionsByTopic.keySet().stream()
        .flatMap(topic -> partitionsOf(topic, partitionsByTopic))
        .forEach(partition -> asked.put(partition, which));
    var found = admin.listOffsets(asked);
    return topic ->
        partitionsOf(topic, partitionsByTopic)
            .map(of -> await(topic, found.partitionResult(of)).offset())
            .toList();
  }

  /** Where these partitions end for a consumer, on their leaders' word. It returns at once. */
  public Function<TopicPartition, CompletableFuture<Long>> askForEnds(
      Set<TopicPartition> partitions, IsolationLevel level, Duration patience) {
    var found =
        admin.listOffsets(
            partitions.stream().collect(Collectors.toMap(of -> of, _ -> OffsetSpec.latest())),
            new ListOffsetsOptions(level).timeoutMs((int) patience.toMillis()));
    return of ->
        found
            .partitionResult(of)
            .toCompletionStage()
            .toCompletableFuture()
            .thenApply(end -> end.offset());
  }

  public static Stream<TopicPartition> partitionsOf(
      String topic, Map<String, Integer> partitionsByTopic) {
    return IntStream.range(0, partitionsByTopic.getOrDefault(topic, 0))
        .mapToObj(index -> new TopicPartition(topic, index));
  }

  public Function<String, TopicSettings> settingsOf(Collection<String> topics) {
    Function<String, ConfigResource> resource =
        topic -> new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var found = admin.describeConfigs(topics.stream().map(resource).toList()).values();
    return topic -> {
      var config = Objects.requireNonNull(found.get(resource.apply(topic)));
      return new TopicSettings(isDenied(config) ? null : await(topic, config));
    };
  }

  /** Waits for an answer, and says whether the source's ACLs withheld it. */
  public boolean isDenied(KafkaFuture<?> answer) {
    return failsWith(answer, AuthorizationException.class);
  }

  public boolean failsWith(KafkaFuture<?> answer, Class<? extends Exception> failure) {
    return await(
        answer
            .toCompletionStage()
            .handle((_, e) -> e != null && failure.isInstance(Futures.cause(e)))
            .toCompletableFuture());
  }

  /** A consumer of committed events that belongs to no group and never resets its position. */
  public SourceConsumer consumer() {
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

  private SourceConsumer consumer(Map<String, ?> more) {
    return new SourceConsumer(settings(more));
  }

  /** A client that sends requests to the brokers that it is told of, with a consumer's settings. */
  NetworkClient networkClient(Metrics metrics) {
    var config =
        new ConsumerConfig(
            ConsumerConfig.appendDeserializerToConfig(
                settings(Map.of("receive.buffer.bytes", -1)),
                new ByteBufferDeserializer(),
                new ByteBufferDeserializer()));
    return ClientUtils.createNetworkClient(
        config,
        config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
        config.getString(ConsumerConfig.CLIENT_ID_CONFIG),
        metrics,
        "import",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        1,
        config.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG),
        null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        null,
        null);
  }

  /** Whether a consumer's failure may come from one topic's bytes, though it names none. */
  public static boolean mayBeOneTopics(KafkaException failure) {
    return !(failure instanceof ApiException || failure instanceof InterruptException);
  }

  /** A failure of the Kafka client, in words that are safe to show. */
  public Refusal explain(@Nullable String topic, Throwable failure) {
    Object address =
        topic == null ? "the source at " + servers : new Import.Address(servers, topic, null);
    return switch (Futures.cause(failure)) {
      case Refusal ours -> ours;
      case ImportStopped stop -> Refusal.conflict(stop.getMessage());
      case UnknownTopicOrPartitionException _ ->
          Refusal.notFound("There is no " + address + ". Check its name.");
      case InvalidTopicException _ ->
          Refusal.invalid(
              "'%s' is not a topic's name. Name one topic at a time, or give --match PATTERN."
                  .formatted(topic));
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
  public <T> T await(Future<T> future) {
    return await(null, future);
  }

  private <T> T await(@Nullable String topic, Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw explain(topic, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Refusal.unavailable("The node is stopping. Try another.");
    }
  }

  private Map<String, Object> settings(Map<String, ?> more) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", servers);
    all.put("client.id", CLIENT_ID);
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
