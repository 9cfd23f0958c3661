package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Parcel;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageTest {
  @Test
  void aWriteKeepsItsMemoryThoughOthersTakeTheIdleParcels() {
    long before = addressOfAWrite();

    try (var taken = Parcel.take(Parcel.MOST_BYTES)) {
      assertThat(MemorySegment.ofBuffer(taken.bytes()).address()).isNotEqualTo(before);
      assertThat(addressOfAWrite()).isEqualTo(before);
    }
  }

  private static long addressOfAWrite() {
    try (var stage = new Stage(List.of(ByteBuffer.allocate(1)), 1)) {
      stage.fill();
      return MemorySegment.ofBuffer(stage.chunks()[0]).address();
    }
  }
}
