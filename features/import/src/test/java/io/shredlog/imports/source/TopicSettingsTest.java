package io.shredlog.imports.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Cleanup;
import java.util.List;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.junit.jupiter.api.Test;

class TopicSettingsTest {
  @Test
  void tombstonesThatTheSourceNeverDropsStayForEver() {
    var config =
        new Config(
            List.of(
                new ConfigEntry("cleanup.policy", "compact"),
                new ConfigEntry("delete.retention.ms", "-1")));

    var stream = new TopicSettings(config).newStream("table", 1, null, null, false);

    assertThat(Cleanup.of(stream.topicSettings()).tombstoneMillis()).isEqualTo(Long.MAX_VALUE);
  }
}
