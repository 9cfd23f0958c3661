package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

/** What Kafka's coordinator is kept from seeing. */
class CoordinatorInputTest {
  private static ApiMessage loaded(ApiMessage value) {
    ApiMessage key = CoordinatorRecordType.fromId(value.apiKey()).newRecordKey();
    var record = CoordinatorRecord.record(key, new ApiMessageAndVersion(value, (short) 0));
    return ShardLogs.timeless(record).value().message();
  }

  @Test
  void aLoadedRecordHasNothingOfItsWritersClockOrImages() {
    var pattern = new ConsumerGroupRegularExpressionValue().setTopics(List.of("t"));
    var target = new ConsumerGroupTargetAssignmentMetadataValue().setAssignmentEpoch(4);
    var offset = new OffsetCommitValue().setOffset(7);

    assertThat(loaded(pattern.duplicate().setVersion(9).setTimestamp(9))).isEqualTo(pattern);
    assertThat(loaded(target.duplicate().setAssignmentTimestamp(9))).isEqualTo(target);
    assertThat(loaded(offset.duplicate().setExpireTimestamp(9))).isEqualTo(offset);
  }

  @Test
  void patternsAreRefusedOnlyIfTheyWouldCostTooMuch() {
    String uuid = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}";
    String names =
        IntStream.range(0, 900)
            .mapToObj(n -> "(orders-" + n + ")")
            .collect(Collectors.joining("|"));

    assertThat(List.of("(?i)orders-.*", uuid + "\\." + uuid, ".{1,249}", "(a|b){1000}", names))
        .allMatch(Patterns::isAffordable);
    assertThat(
            List.of(
                "((a{1000}){1000}){1000}",
                "(a{1,1000}){1000,}",
                "(?i)t[a-z\\x{80}-\\x{ffff}]*",
                "(?si:\u1c80)",
                "a{1000}\\Q\\E{1000}",
                "a{1000}(?i){1000}",
                "a{1000}".repeat(200),
                "(".repeat(5000) + ")".repeat(5000)))
        .noneMatch(Patterns::isAffordable);
  }
}
