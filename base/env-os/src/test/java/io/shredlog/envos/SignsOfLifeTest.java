package io.shredlog.envos;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SignsOfLifeTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  @BeforeEach
  void connect() {
    channel.freezeTime();
    channel.pipeline().addLast(new SignsOfLife(() -> channel.writeAndFlush("sign")));
  }

  @Test
  void anAnsweredCallNeedsNone() {
    channel.writeInbound("call");
    channel.writeOutbound("answer");
    passSeconds(3);

    assertThat(channel.outboundMessages()).containsExactly("answer");
  }

  @Test
  void whatComesAfterTheLastAnswerGetsOne() {
    channel.writeInbound("call");
    channel.writeOutbound("answer");
    channel.writeInbound("news", "more news");
    passSeconds(3);

    assertThat(channel.outboundMessages()).containsExactly("answer", "sign");
  }

  @Test
  void aLongMessageGetsOneEachSecond() {
    for (int part = 0; part < 3; part++) {
      channel.writeInbound("part");
      passSeconds(1);
    }

    assertThat(channel.outboundMessages()).containsExactly("sign", "sign", "sign");
  }

  private void passSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      channel.advanceTimeBy(1, SECONDS);
      channel.runPendingTasks();
    }
  }
}
