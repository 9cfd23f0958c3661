package io.shredlog.kafka.topics;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.Rows;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.server.config.ServerTopicConfigSynonyms;

/**
 * The settings of a Kafka broker that tools ask for before they make topics. None can be changed.
 */
final class BrokerConfigs {
  private static final int REPLICAS = 3;

  private BrokerConfigs() {}

  /** How many replicas a new stream gets. */
  static int replicas(Rows rows) {
    return Math.min(REPLICAS, NodeInfo.withRole(rows, Role.LOG).size());
  }

  static SortedMap<String, String> of(Rows rows) {
    SortedMap<String, String> configs = new TreeMap<>();
    TopicConfigs.DEFAULTS.forEach(
        (name, value) -> configs.put(ServerTopicConfigSynonyms.serverSynonym(name), value));
    configs.put("auto.create.topics.enable", "false");
    configs.put("default.replication.factor", Integer.toString(replicas(rows)));
    configs.put("delete.topic.enable", "true");
    configs.put("num.partitions", "1");
    return configs;
  }
}
