package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.shredlog.env.Frame;
import io.shredlog.env.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerBuffersTest {
  private static final int MEGABYTE = 1 << 20;
  private static final Frame LARGE = new Frame(Frame.Type.ONE_WAY, 0, "large", new byte[MEGABYTE]);
  private static final Frame SMALL = new Frame(Frame.Type.ONE_WAY, 0, "small", new byte[10]);

  @Test
  void slowPeersStayWithinOneRoomAndLeaveSomeForTheOthers() {
    Room room = Room.of(64 * MEGABYTE);
    List<UnsentFrames> slow = Stream.generate(() -> new UnsentFrames(room)).limit(10).toList();
    List<Runnable> held = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      slow.stream().filter(UnsentFrames::hasRoom).forEach(peer -> held.add(peer.hold(LARGE)));
    }

    assertThat(room.freeBytes()).isBetween((long) MEGABYTE, 8L * MEGABYTE);
    assertThat(new UnsentFrames(room).hasRoom()).isTrue();
    held.forEach(Runnable::run);
    assertThat(room.usedBytes()).isZero();
  }

  @Test
  void aLargeMessageIsLostWhileOthersFillTheRoomAndASilentSenderLosesItsPart() {
    Room room = Room.of(MEGABYTE);
    EmbeddedChannel frozen = connection(room);
    EmbeddedChannel other = connection(room);
    frozen.writeInbound(encoded(LARGE).readSlice(100));

    sendInTwo(other, LARGE);
    sendInTwo(other, SMALL);
    assertThat(other.<Frame>readInbound().method()).isEqualTo("small");

    frozen.advanceTimeBy(11, TimeUnit.SECONDS);
    frozen.runScheduledPendingTasks();
    frozen.runPendingTasks();
    assertThat(frozen.isOpen()).isFalse();
    sendInTwo(other, LARGE);
    assertThat(other.<Frame>readInbound().body()).hasSize(MEGABYTE);
    assertThat(room.usedBytes()).isZero();
  }

  private static EmbeddedChannel connection(Room room) {
    var codec = new FrameCodec(_ -> false, room);
    codec.trust();
    return new EmbeddedChannel(codec);
  }

  private static ByteBuf encoded(Frame frame) {
    EmbeddedChannel sender = connection(Room.of(0));
    sender.writeOutbound(frame);
    return sender.readOutbound();
  }

  private static void sendInTwo(EmbeddedChannel to, Frame frame) {
    ByteBuf bytes = encoded(frame);
    to.writeInbound(bytes.readBytes(bytes.readableBytes() - 5));
    to.writeInbound(bytes);
  }
}
