package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

class ReadingGroupsTest {
  @Test
  void javasDefaultIdIsNamedAfterItsGroupWithOrWithoutAnInstanceId() {
    for (String id :
        List.of(defaultId(Map.of()), defaultId(Map.of("group.instance.id", "pod-0")))) {
      assertThat(ReadingGroups.isNamedAfter("billing", id)).as(id).isTrue();
      assertThat(ReadingGroups.isNamedAfter("bill", id)).as(id).isFalse();
    }
  }

  private static String defaultId(Map<String, String> more) {
    var settings = new HashMap<String, Object>(more);
    settings.put("bootstrap.servers", "localhost:9092");
    settings.put("group.id", "billing");
    settings.put("key.deserializer", StringDeserializer.class);
    settings.put("value.deserializer", StringDeserializer.class);
    return new ConsumerConfig(settings).getString(ConsumerConfig.CLIENT_ID_CONFIG);
  }
}
