package io.shredlog.sealing.cipher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class GcmTest {
  /** Test case 14 of McGrew and Viega's GCM specification: all zeroes, one block. */
  @Test
  void givesThePublishedVector() {
    for (Gcm gcm : List.of(new JdkGcm(), Gcm.create())) {
      byte[] text = new byte[32];
      gcm.encrypt(new byte[32], 0, new byte[12], text, 0, 16);
      assertThat(HexFormat.of().formatHex(text))
          .isEqualTo("cea7403d4d606b6e074ec5d3baf39d18d0d1c8a799996bf0265b98b5d48ab919");
    }
  }

  @Test
  void nativeAndJdkCiphersAgreeAndRefuseAlteredInput() {
    assumeTrue(Sodium.isAvailable());
    var random = new Random(1);
    List<Gcm> ciphers = List.of(new JdkGcm(), new SodiumGcm());
    for (int length = 1; length < 1200; length++) {
      int associated = random.nextInt(700);
      byte[] keys = bytes(random, 64);
      byte[] nonce = bytes(random, 12);
      byte[] plain = bytes(random, associated + length + Gcm.TAG_SIZE);
      byte[][] sealed = {plain.clone(), plain.clone()};
      for (int i = 0; i < 2; i++) {
        ciphers.get(i).associate(sealed[i], 0, associated);
        ciphers.get(i).encrypt(keys, 32, nonce, sealed[i], associated, length);
      }
      assertThat(sealed[1]).isEqualTo(sealed[0]);
      for (int i = 0; i < 2; i++) {
        byte[] out = new byte[length];
        assertThat(ciphers.get(i).decrypt(keys, 32, nonce, sealed[i], associated, length, out, 0))
            .isTrue();
        assertThat(out).isEqualTo(Arrays.copyOfRange(plain, associated, associated + length));
        sealed[i][random.nextInt(plain.length)] ^= 1;
        ciphers.get(i).associate(sealed[i], 0, associated);
        assertThat(ciphers.get(i).decrypt(keys, 32, nonce, sealed[i], associated, length, out, 0))
            .isFalse();
      }
    }
  }

  @Test
  void longSpansAreNotCopiedAndGiveTheSameBytes() {
    assumeTrue(Sodium.isAvailable());
    int length = 8 << 20;
    var random = new Random(2);
    byte[] key = bytes(random, 32);
    byte[] nonce = bytes(random, 12);
    byte[] plain = bytes(random, 2 * length + Gcm.TAG_SIZE);
    byte[] expected = plain.clone();
    var jdk = new JdkGcm();
    jdk.associate(expected, 1, length - 1);
    jdk.encrypt(key, 0, nonce, expected, length, length);
    byte[] sealed = plain.clone();
    byte[] out = new byte[1 + length];
    var gcm = new SodiumGcm();
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    gcm.associate(sealed, 1, length - 1);
    gcm.encrypt(key, 0, nonce, sealed, length, length);
    boolean authentic = gcm.decrypt(key, 0, nonce, sealed, length, length, out, 1);

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(length);
    assertThat(authentic).isTrue();
    assertThat(Arrays.mismatch(sealed, expected)).isNegative();
    assertThat(Arrays.mismatch(out, 1, 1 + length, plain, length, 2 * length)).isNegative();
    sealed[1] ^= 1;
    assertThat(gcm.decrypt(key, 0, nonce, sealed, length, length, out, 1)).isFalse();
    assertThat(Arrays.mismatch(out, new byte[out.length])).isNegative();
  }

  private static byte[] bytes(Random random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }
}
