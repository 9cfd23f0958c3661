package io.shredlog.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

class MessagesTest {
  private static final short VERSION = 5;

  @Test
  void aStringIsRefusedOnlyIfNoReplyCouldHoldIt() {
    assertThat(protocolTypeOf(Short.MAX_VALUE, (byte) 'x')).hasSize(Short.MAX_VALUE);
    assertThat(protocolTypeOf(10_922, (byte) 0xff)).hasSize(10_922);
    assertThatThrownBy(() -> protocolTypeOf(10_923, (byte) 0xff))
        .isInstanceOf(BadRequestException.class);
  }

  private static String protocolTypeOf(int length, byte filler) {
    var join = new JoinGroupRequestData().setGroupId("g").setProtocolType("x".repeat(length));
    ByteBuffer frame = MessageUtil.toByteBufferAccessor(join, VERSION).buffer();
    for (int at = 0; at < frame.limit(); at++) {
      if (frame.get(at) == 'x') {
        frame.put(at, filler);
      }
    }
    var header = new RequestHeader(ApiKeys.JOIN_GROUP, VERSION, "app", 1);
    return ((JoinGroupRequest) Messages.decode(header, frame)).data().protocolType();
  }
}
