package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The protocol's corners, as the Java client meets them. */
class JavaClientTest extends SharedCluster {

  private static Account account;
  private static Admin admin;

  @BeforeAll
  static void start() {
    cluster.shredlog().run("stream", "rule", "add", "*", "--no-personal-data");

    account = Account.on(cluster, "java");
    admin = account.admin();
  }

  @AfterAll
  static void stop() {
    admin.close();
  }

  @Test
  void whatIsNotOfferedIsRefusedWithKafkasOwnError() throws Exception {
    create("taken", 1);
    var unclean = topic("unclean", 1).configs(Map.of("unclean.leader.election.enable", "true"));

    assertRefused(unclean, InvalidConfigurationException.class);
    assertRefused(
        topic("odd", 1).configs(Map.of("remote.storage.enable", "true")),
        InvalidConfigurationException.class);
    assertRefused(new NewTopic("wide", 1, (short) 5), InvalidReplicationFactorException.class);
    assertRefused(topic("../escape", 1), InvalidTopicException.class);
    assertRefused(topic("taken", 1), TopicExistsException.class);
    assertRefused(topic("shredlog-mine", 1), InvalidRequestException.class);
    assertThatThrownBy(admin.deleteTopics(List.of("shredlog-erasures")).all()::get)
        .hasCauseInstanceOf(InvalidRequestException.class);
    assertThatThrownBy(admin.describeAcls(AclBindingFilter.ANY).values()::get)
        .hasCauseInstanceOf(SecurityDisabledException.class);
  }

  @Test
  void neitherAskingNorValidatingCreatesAStream() throws Exception {
    var validateOnly = new CreateTopicsOptions().validateOnly(true);
    admin.createTopics(List.of(topic("never", 1)), validateOnly).all().get();
    try (var consumer = account.consumer("allow.auto.create.topics=true")) {
      assertThat(consumer.partitionsFor("never")).isEmpty();
    }

    assertThatThrownBy(admin.describeTopics(List.of("never")).allTopicNames()::get)
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
  }

  @Test
  void aTimeLookUpSearchesInsideBatchesWhoseTimestampsDoNotRise() throws Exception {
    TopicPartition partition = create("times", 1);
    try (var producer = account.producer("linger.ms=1000", "compression.type=lz4")) {
      for (long timestamp : List.of(1000L, 5000L, 2000L, 9000L, 3000L)) {
        producer.send(new ProducerRecord<>("times", 0, timestamp, "k", "at " + timestamp));
      }
    }

    assertThat(offset(partition, OffsetSpec.earliest())).isZero();
    assertThat(offset(partition, OffsetSpec.latest())).isEqualTo(5);
    assertThat(offset(partition, OffsetSpec.forTimestamp(1500))).isEqualTo(1);
    assertThat(offset(partition, OffsetSpec.forTimestamp(6000))).isEqualTo(3);
    assertThat(offset(partition, OffsetSpec.forTimestamp(9001))).isEqualTo(-1);
    assertThat(offset(partition, OffsetSpec.maxTimestamp())).isEqualTo(3);
  }

  @Test
  void anEventLargerThanTheFetchLimitArrivesWhole() throws Exception {
    TopicPartition partition = create("large", 1);
    String large = "x".repeat(5 << 20);
    try (var producer = account.producer("max.request.size=8000000", "acks=0")) {
      producer.send(new ProducerRecord<>("large", large));
      producer.send(new ProducerRecord<>("large", "small"));
    }

    try (var consumer =
        account.consumer("fetch.max.bytes=1000", "max.partition.fetch.bytes=1000")) {
      consumer.assign(List.of(partition));
      assertThat(Polls.values(consumer, 2).equals(List.of(large, "small"))).isTrue();
    }
  }

  @Test
  void aProducerCarriesOnAfterThePolicyRefusesAnEvent() throws Exception {
    var policy = Orders.policyIn(cluster.scratch());
    cluster.shredlog().run("stream", "create", "strict", "--partitions", 1, "--policy", policy);
    String before = Orders.order("w", 0, "ada");
    String after = Orders.order("w", 1, "ada");
    try (var producer = account.producer();
        var consumer = account.consumer()) {
      producer.send(new ProducerRecord<>("strict", before)).get();

      assertThatThrownBy(producer.send(new ProducerRecord<>("strict", "{" + Orders.CANARY))::get)
          .cause()
          .isInstanceOf(InvalidRecordException.class)
          .hasMessageNotContaining(Orders.CANARY);

      assertThat(producer.send(new ProducerRecord<>("strict", after)).get().offset()).isEqualTo(1);
      consumer.assign(List.of(new TopicPartition("strict", 0)));
      assertThat(Polls.values(consumer, 2)).containsExactly(before, after);
    }
  }

  @Test
  void aRecreatedStreamHasANewIdAndNoCommittedOffsets() throws Exception {
    TopicPartition partition = create("again", 1);
    Uuid id = admin.describeTopics(List.of("again")).allTopicNames().get().get("again").topicId();
    admin
        .alterConsumerGroupOffsets("again", Map.of(partition, new OffsetAndMetadata(7)))
        .all()
        .get();
    var byId = TopicCollection.ofTopicIds(List.of(id));
    assertThat(admin.describeTopics(byId).allTopicIds().get().get(id).name()).isEqualTo("again");

    admin.deleteTopics(byId).all().get();
    assertThat(admin.createTopics(List.of(topic("again", 1))).topicId("again").get())
        .isNotEqualTo(id);

    try (var consumer = account.consumer("group.id=again")) {
      assertThat(consumer.committed(Set.of(partition)).get(partition)).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void twoMembersShareAStreamAndTheirGroupCanThenBeDeleted(String protocol) throws Exception {
    String name = "shared-" + protocol;
    create(name, 4);
    String[] settings = {"group.protocol=" + protocol, "group.id=" + name};
    try (var first = account.consumer(settings);
        var second = account.consumer(settings)) {
      first.subscribe(List.of(name));
      second.subscribe(List.of(name));
      Program.await(
          () -> {
            first.poll(Polls.BRIEFLY);
            second.poll(Polls.BRIEFLY);
            return first.assignment().size() == 2 && second.assignment().size() == 2;
          },
          () -> first.assignment() + " and " + second.assignment());

      assertThat(first.assignment()).doesNotContainAnyElementsOf(second.assignment());
      assertThat(admin.describeConsumerGroups(List.of(name)).all().get().get(name).members())
          .hasSize(2);
      first.commitSync();
    }

    admin.deleteConsumerGroupOffsets(name, Set.of(new TopicPartition(name, 0))).all().get();
    admin.deleteConsumerGroups(List.of(name)).all().get();
    assertThat(admin.listGroups().all().get()).noneMatch(group -> group.groupId().equals(name));
  }

  private static NewTopic topic(String name, int partitions) {
    return new NewTopic(name, Optional.of(partitions), Optional.empty());
  }

  private static TopicPartition create(String name, int partitions) throws Exception {
    admin.createTopics(List.of(topic(name, partitions))).all().get();
    return new TopicPartition(name, 0);
  }

  private static void assertRefused(NewTopic topic, Class<? extends Throwable> error) {
    assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get).hasCauseInstanceOf(error);
  }

  private static long offset(TopicPartition partition, OffsetSpec spec) throws Exception {
    return admin.listOffsets(Map.of(partition, spec)).partitionResult(partition).get().offset();
  }
}
