package io.shredlog.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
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

  @Test
  void soIsAClientId() {
    assertThat(clientIdOf(10_922)).hasSize(10_922);
    assertThatThrownBy(() -> clientIdOf(10_923)).isInstanceOf(BadRequestException.class);
  }

  private static String clientIdOf(int badBytes) {
    byte[] id = new byte[badBytes];
    Arrays.fill(id, (byte) 0xff);
    ByteBuffer frame = ByteBuffer.allocate(10 + badBytes).putShort(ApiKeys.JOIN_GROUP.id);
    frame.putShort(VERSION).putInt(1).putShort((short) badBytes).put(id);
    return Messages.decodeHeader(frame.flip()).clientId();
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
