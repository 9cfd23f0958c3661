package io.shredlog.sealing.cipher;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** libsodium's cipher, whose set-up for a new key is several times cheaper than the JDK's. */
final class SodiumGcm implements Gcm {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** A longer span is used where it lies, since a copy of the largest takes a tenth of a heap. */
  private static final int MOST_BYTES_STAGED = 64 << 10;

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

  /**
   * An array that native code is given from its start. A slice of the caller's array would save a
   * short copy, but is two objects that the compiler often fails to do without.
   */
  private static final class Stage {
    private static final int USUAL_BYTES = 1024;

    byte[] array;
    MemorySegment segment;

    Stage(int bytes) {
      array = new byte[bytes];
      segment = MemorySegment.ofArray(array);
    }

    /** Copies a span in, and makes sure of that much room after it. */
    MemorySegment put(byte[] from, int start, int length, int room) {
      int needed = length + room;
      if (needed > array.length) {
        array = new byte[Math.max(USUAL_BYTES, needed + needed / 4)];
        segment = MemorySegment.ofArray(array);
      }
      System.arraycopy(from, start, array, 0, length);
      return segment;
    }
  }

  private final Stage key = new Stage(KEY_SIZE);
  private final Stage nonce = new Stage(NONCE_SIZE);
  private final Stage data = new Stage(0);
  private final Stage text = new Stage(0);
  private MemorySegment associated = data.segment;
  private long dataLength;

  @Override
  public void associate(byte[] bytes, int start, int length) {
    associated =
        length > MOST_BYTES_STAGED
            ? slice(bytes, start, length)
            : data.put(bytes, start, length, 0);
    dataLength = length;
  }

  @Override
  public void encrypt(byte[] keys, int keyStart, byte[] once, byte[] bytes, int start, int length) {
    boolean inPlace = length > MOST_BYTES_STAGED;
    MemorySegment staged =
        inPlace ? slice(bytes, start, length + TAG_SIZE) : text.put(bytes, start, length, TAG_SIZE);
    stage(keys, keyStart, once);
    int status;
    try {
      status =
          (int)
              ENCRYPT.invokeExact(
                  staged,
                  0L,
                  staged,
                  (long) length,
                  associated,
                  dataLength,
                  0L,
                  nonce.segment,
                  key.segment);
    } catch (Throwable e) {
      throw new IllegalStateException("Encryption failed", e);
    } finally {
      wipeKey();
    }
    if (status != 0) {
      throw new IllegalStateException("Encryption failed");
    }
    if (!inPlace) {
      System.arraycopy(text.array, 0, bytes, start, length + TAG_SIZE);
    }
  }

  @Override
  public boolean decrypt(
      byte[] keys,
      int keyStart,
      byte[] once,
      byte[] bytes,
      int start,
      int length,
      byte[] out,
      int outStart) {
    boolean inPlace = length > MOST_BYTES_STAGED;
    MemorySegment staged =
        inPlace
            ? slice(bytes, start, length + TAG_SIZE)
            : text.put(bytes, start, length + TAG_SIZE, 0);
    MemorySegment opened = inPlace ? slice(out, outStart, length) : staged;
    stage(keys, keyStart, once);
    int status;
    try {
      status =
          (int)
              DECRYPT.invokeExact(
                  opened,
                  0L,
                  0L,
                  staged,
                  (long) length + TAG_SIZE,
                  associated,
                  dataLength,
                  nonce.segment,
                  key.segment);
    } catch (Throwable e) {
      throw new IllegalStateException("Decryption failed", e);
    } finally {
      wipeKey();
    }
    if (status != 0) {
      Arrays.fill(out, outStart, outStart + length, (byte) 0);
    } else if (!inPlace) {
      System.arraycopy(text.array, 0, out, outStart, length);
    }
    return status == 0;
  }

  private static MemorySegment slice(byte[] bytes, int start, int length) {
    return MemorySegment.ofArray(bytes).asSlice(start, length);
  }

  /** By words, since a load has to wait for the masked store that a short array copy uses. */
  private void stage(byte[] keys, int keyStart, byte[] once) {
    for (int at = 0; at < KEY_SIZE; at += Long.BYTES) {
      WORD.set(key.array, at, (long) WORD.get(keys, keyStart + at));
    }
    WORD.set(nonce.array, 0, (long) WORD.get(once, 0));
    WORD.set(nonce.array, NONCE_SIZE - Long.BYTES, (long) WORD.get(once, NONCE_SIZE - Long.BYTES));
  }

  private void wipeKey() {
    for (int at = 0; at < KEY_SIZE; at += Long.BYTES) {
      WORD.set(key.array, at, 0L);
    }
  }
}
