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


/** One topic of a source. Calls block. */
record SourceTopic(Source source, String name) {
  TopicDescription describe() {
    return source.describe(List.of(name)).apply(name);
  }

  TopicSettings settings() {
    return source.settingsOf(List.of(name)).apply(name);
  }

  List<Long> starts(int partitions) {
    return source.offsets(Map.of(name, partitions), OffsetSpec.earliest()).apply(name);
  }

  /** As {@link Source#ends}. */
  List<Long> ends(int partitions) {
    return source.ends(Map.of(name, partitions)).apply(name);
  }

  /**
   * Refuses, for now, if one broker's word that a partition lacks an offset is not the source's.
   */
  void requireLacking(int partition, long offset) {
    if (offset <= ends(partition + 1).get(partition) && offset >= starts(partition + 1).get(partition)) {
      throw Refusal.unavailable(
          "The source's brokers disagree about partition %d of topic '%s'. Check that each reaches its controller."
              .formatted(partition, name));
    }
  }
}
