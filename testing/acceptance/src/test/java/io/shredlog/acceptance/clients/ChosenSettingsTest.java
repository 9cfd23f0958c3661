package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** Tools copy a topic's settings unless they are Kafka's defaults. */
class ChosenSettingsTest extends SharedCluster {
  private static Config settingsOf(Admin admin, String topic) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return admin.describeConfigs(List.of(resource)).all().get().get(resource);
  }

  @Test
  void keepingEventsForEverIsNeverShownAsKafkasDefault() throws Exception {
    var given =
        Map.of(
            "retention.ms", "-1", "retention.bytes", "-1", "message.timestamp.type", "CreateTime");
    try (var admin = Account.on(cluster, "admin").admin()) {
      admin.createTopics(List.of(new NewTopic("chosen", 1, (short) 3).configs(given))).all().get();

      assertThat(settingsOf(admin, "chosen").entries())
          .filteredOn(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
          .extracting(ConfigEntry::name)
          .containsExactlyInAnyOrderElementsOf(given.keySet());

      var unset =
          new AlterConfigOp(new ConfigEntry("retention.ms", ""), AlterConfigOp.OpType.DELETE);
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "chosen"), List.of(unset)))
          .all()
          .get();
      assertThat(settingsOf(admin, "chosen").get("retention.ms").source())
          .isEqualTo(ConfigEntry.ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);
    }
  }
}
