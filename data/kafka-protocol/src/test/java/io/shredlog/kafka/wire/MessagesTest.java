package io.shredlog.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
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

  @Test
  void aListIsShortIfItsKeysOrThoseOfItsReplyCouldCollide() {
    assertThat(decodeList(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 10_000, 4)).isNotNull();
    assertThatThrownBy(() -> decodeList(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 2, 10_001, 4))
        .hasMessageContaining("10001");
    assertThat(decodeList(ApiKeys.DELETE_GROUPS, 0, 10_000, 0)).isNotNull();
    assertThatThrownBy(() -> decodeList(ApiKeys.DELETE_GROUPS, 0, 10_001, 0))
        .hasMessageContaining("10001");
    assertThat(decodeList(ApiKeys.DESCRIBE_GROUPS, 0, 100_000, 0)).isNotNull();
  }

  /** A request that is one list, whose entries are all one name and so many zeros. */
  private static AbstractRequest decodeList(ApiKeys key, int version, int entries, int zeros) {
    ByteBuffer frame = ByteBuffer.allocate(4 + entries * (3 + zeros)).putInt(entries);
    while (frame.hasRemaining()) {
      frame.putShort((short) 1).put((byte) 'x').put(new byte[zeros]);
    }
    return Messages.decode(new RequestHeader(key, (short) version, "app", 1), frame.flip());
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
