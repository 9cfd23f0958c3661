package io.shredlog.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.junit.jupiter.api.Test;

class Lz4BlocksTest {
  @Test
  void aFrameThatAllowsLargeBlocksTakesOnlyTheRoomThatItNeeds() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] plain = new byte[1 + random.nextInt(60_000)];
      for (int at = 0;
          at < plain.length;
          at += 1 + (random.nextInt(9) == 0 ? random.nextInt(round * 4 + 1) : 0)) {
        plain[at] = (byte) random.nextInt();
      }
      var frame = new ByteArrayOutputStream();
      try (var out = new LZ4FrameOutputStream(frame, LZ4FrameOutputStream.BLOCKSIZE.SIZE_4MB)) {
        out.write(plain);
      }
      var to = new Bytes();

      Lz4Blocks.decompress(ByteBuffer.wrap(frame.toByteArray()), to, 1 << 20);

      assertThat(Arrays.copyOf(to.reserve(0), to.size())).isEqualTo(plain);
      assertThat(to.reserve(0).length).isLessThan(2 * plain.length + 4096);
    }
  }
}
