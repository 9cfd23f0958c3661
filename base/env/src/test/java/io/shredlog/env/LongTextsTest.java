package io.shredlog.env;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LongTextsTest {
  record Texts(String first, @Nullable String absent, List<String> more) {}

  private static final Codec<Texts> CODEC = Codec.cborWithLongTexts(Texts.class);

  @Test
  void noCharacterIsCutInHalf() {
    String pairs = "\uD83D\uDE00".repeat(100_000);
    var texts = new Texts(pairs, null, List.of("", "short", "x" + pairs, "y".repeat(64 << 10)));
    assertThat(CODEC.decode(CODEC.encode(texts)).equals(texts)).isTrue();
  }

  @Test
  void decodingOneTakesNoBufferOfTwiceItsSize() {
    int size = 16 << 20;
    byte[] message = CODEC.encode(new Texts("x".repeat(size), null, List.of()));
    CODEC.decode(CODEC.encode(new Texts("x".repeat(1 << 20), null, List.of())));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    Texts texts = CODEC.decode(message);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(size * 7L / 2);
    assertThat(texts.first().length()).isEqualTo(size);
  }
}
