package io.shredlog.sealing.ids;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some people's key ids, in order, with no object for each. Nobody changes the array.
 *
 * @param packed each id's high half and then its low half, which is also how they are stored
 */
public record KeyIds(@JsonValue long[] packed) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public KeyIds {
    if (packed.length % 2 != 0) {
      throw new IllegalArgumentException("half a key id");
    }
  }

  public static KeyIds of(List<KeyId> ids) {
    var packed = LongBuffer.allocate(2 * ids.size());
    ids.forEach(id -> packed.put(id.hi()).put(id.lo()));
    return new KeyIds(packed.array());
  }

  public int size() {
    return packed.length / 2;
  }

  public long hi(int index) {
    return packed[2 * index];
  }

  public long lo(int index) {
    return packed[2 * index + 1];
  }

  public KeyId get(int index) {
    return new KeyId(hi(index), lo(index));
  }

  public List<KeyId> toList() {
    return IntStream.range(0, size()).mapToObj(this::get).toList();
  }

  public KeyIds slice(int from, int to) {
    return new KeyIds(Arrays.copyOfRange(packed, 2 * from, 2 * to));
  }

  /** Those at some indexes, in that order. */
  public KeyIds pick(int[] indexes) {
    long[] picked = new long[2 * indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      picked[2 * i] = hi(indexes[i]);
      picked[2 * i + 1] = lo(indexes[i]);
    }
    return new KeyIds(picked);
  }
}
