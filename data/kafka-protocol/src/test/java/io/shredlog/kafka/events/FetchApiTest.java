package io.shredlog.kafka.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.kafka.wire.Peer;
import io.shredlog.partitions.Fetch.Skipping;
import io.shredlog.partitions.Outcome;
import java.net.InetAddress;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class FetchApiTest {
  @Test
  void anOffsetThatCannotBeFoundYetGetsAnErrorThatTheVersionKnows() {
    assertThat(Errors.forCode(FetchApi.codeOf(Outcome.OFFSET_NOT_AVAILABLE, 4)))
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(Errors.forCode(FetchApi.codeOf(Outcome.OFFSET_NOT_AVAILABLE, 5)))
        .isEqualTo(Errors.OFFSET_NOT_AVAILABLE);
  }

  @Test
  void onlyJavaIsSentEmptyBatches() {
    assertThat(skipping("apache-kafka-java", 12)).isEqualTo(Skipping.EMPTY_BATCH);
    assertThat(skipping("librdkafka-by-another-name", 4)).isEqualTo(Skipping.MARKER);
    assertThat(skipping("my-program", 12)).isEqualTo(Skipping.MARKER);
    assertThat(skipping("", 11)).isEqualTo(Skipping.MARKER);
    assertThat(skipping("", 4)).isEqualTo(Skipping.BY_REPEAT);
    assertThat(skipping("sarama", 4)).isEqualTo(Skipping.AT_THE_END);
  }

  private static Skipping skipping(String library, int version) {
    return ClientSkipping.of(new Peer(InetAddress.getLoopbackAddress(), null, library), version);
  }
}
