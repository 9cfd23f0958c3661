package io.shredlog.env;

import java.util.function.Function;

/** Turns values into bytes and back. */
public interface Codec<T> {
  /** Bytes as they are, for hot paths that pack their own. */
  Codec<byte[]> BYTES = of(bytes -> bytes, bytes -> bytes);

  byte[] encode(T value);

  T decode(byte[] bytes);

  /** A codec from two functions. */
  static <T> Codec<T> of(Function<T, byte[]> encode, Function<byte[], T> decode) {
    return new Codec<>() {
      @Override
      public byte[] encode(T value) {
        return encode.apply(value);
      }

      @Override
      public T decode(byte[] bytes) {
        return decode.apply(bytes);
      }
    };
  }

  /**
   * CBOR, for records. Members go by name, so adding a nullable one keeps old bytes readable. Mark
   * a sealed interface {@code @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)}.
   */
  static <T> Codec<T> cbor(Class<T> type) {
    return new Cbor<>(type, false);
  }

  /**
   * The same, for records whose texts may have many megabytes. Those travel in pieces, which only
   * this codec reads. The other would need four times a text's size to decode it, and keep half.
   */
  static <T> Codec<T> cborWithLongTexts(Class<T> type) {
    return new Cbor<>(type, true);
  }
}
