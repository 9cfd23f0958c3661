package io.shredlog.sealing.cipher;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** libsodium's cipher, whose set-up for a new key is several times cheaper than the JDK's. */
final class SodiumGcm implements Gcm {
  // Pointers that are always null are declared as longs.
  private static final MethodHandle ENCRYPT =
      Sodium.function(
          "crypto_aead_aes256gcm_encrypt",
          FunctionDescriptor.of(
              JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG,
              ADDRESS, ADDRESS));
  private static final MethodHandle DECRYPT =
      Sodium.function(
          "crypto_aead_aes256gcm_decrypt",
          FunctionDescriptor.of(
              JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG,
              ADDRESS, ADDRESS));

  private byte[] data = new byte[0];
  private int dataStart;
  private int dataLength;

  @Override
  public void associate(byte[] data, int start, int length) {
    this.data = data;
    this.dataStart = start;
    this.dataLength = length;
  }

  @Override
  public void encrypt(byte[] keys, int keyStart, byte[] nonce, byte[] text, int start, int length) {
    MemorySegment sealed = span(text, start, length + TAG_SIZE);
    int status;
    try {
      status =
          (int)
              ENCRYPT.invokeExact(
                  sealed,
                  0L,
                  sealed,
                  (long) length,
                  span(data, dataStart, dataLength),
                  (long) dataLength,
                  0L,
                  span(nonce, 0, NONCE_SIZE),
                  span(keys, keyStart, KEY_SIZE));
    } catch (Throwable e) {
      throw new IllegalStateException("Encryption failed", e);
    }
    if (status != 0) {
      throw new IllegalStateException("Encryption failed");
    }
  }

  @Override
  public boolean decrypt(
      byte[] keys,
      int keyStart,
      byte[] nonce,
      byte[] text,
      int start,
      int length,
      byte[] out,
      int outStart) {
    try {
      int status =
          (int)
              DECRYPT.invokeExact(
                  span(out, outStart, length),
                  0L,
                  0L,
                  span(text, start, length + TAG_SIZE),
                  (long) length + TAG_SIZE,
                  span(data, dataStart, dataLength),
                  (long) dataLength,
                  span(nonce, 0, NONCE_SIZE),
                  span(keys, keyStart, KEY_SIZE));
      return status == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("Decryption failed", e);
    }
  }

  /** Slicing checks the bounds, which the native code cannot. */
  private static MemorySegment span(byte[] bytes, int start, int length) {
    return MemorySegment.ofArray(bytes).asSlice(start, length);
  }
}
