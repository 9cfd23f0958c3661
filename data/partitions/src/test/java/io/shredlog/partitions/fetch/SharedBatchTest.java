package io.shredlog.partitions.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class SharedBatchTest {
  private final SendBuffers buffers = new SendBuffers(32 << 10);

  private static ByteBuffer all(String letter) {
    return ByteBuffer.wrap(letter.repeat(20_000).getBytes(UTF_8));
  }

  @Test
  void aSlowReplyKeepsItsBytesWhichAreThenWipedAndReused() {
    var first = new SharedBatch(all("a"));
    var second = new SharedBatch(all("b"));
    ByteBuffer slow = first.lend(buffers);
    assertThat(first.lend(buffers)).isEqualTo(all("a"));
    first.endLoan();
    first.leaveCache();

    assertThat(second.lend(buffers)).isNull();
    assertThat(slow).isEqualTo(all("a"));

    first.endLoan();
    assertThat(slow).isEqualTo(all("\0"));
    assertThat(first.lend(buffers)).isNull();
    assertThat(second.lend(buffers)).isEqualTo(all("b"));
  }

  @Test
  void aCopyWithNoLoansIsWipedAsItsPageGoes() {
    var batch = new SharedBatch(all("a"));
    ByteBuffer lent = batch.lend(buffers);
    batch.endLoan();
    assertThat(lent).isEqualTo(all("a"));

    batch.leaveCache();

    assertThat(lent).isEqualTo(all("\0"));
  }
}
