package io.shredlog.kafka.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.Outcome;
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
}
