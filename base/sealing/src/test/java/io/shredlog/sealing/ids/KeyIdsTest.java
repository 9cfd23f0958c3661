package io.shredlog.sealing.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.sealing.KeyBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.bouncycastle.crypto.macs.SipHash128;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Pack;
import org.junit.jupiter.api.Test;

class KeyIdsTest {
  private final Random random = new Random(1);

  @Test
  void hashIsSipHash128AsBouncyCastleComputesIt() {
    for (int length = 0; length < 300; length++) {
      byte[] key = new byte[16];
      byte[] message = new byte[length];
      byte[] expected = new byte[16];
      random.nextBytes(key);
      random.nextBytes(message);
      var reference = new SipHash128();
      reference.init(new KeyParameter(key));
      reference.update(message, 0, length);
      reference.doFinal(expected, 0);
      var ours = new SipHash();
      byte[] atTheEnd = new byte[3 + length];
      System.arraycopy(message, 0, atTheEnd, 3, length);
      byte[] amidOthers = Arrays.copyOf(atTheEnd, atTheEnd.length + 8);
      Arrays.fill(amidOthers, atTheEnd.length, amidOthers.length, (byte) -1);
      for (byte[] bytes : List.of(atTheEnd, amidOthers)) {
        ours.hash(key, bytes, 3, length);
        assertThat(Pack.longToLittleEndian(new long[] {ours.hi, ours.lo})).isEqualTo(expected);
      }
    }
  }

  @Test
  void batchHoldsEachPersonOnceAndForgetsTheirKeysWhenCleared() {
    var batch = new KeyBatch();
    for (int round = 0; round < 200; round++) {
      var expected = new ArrayList<KeyId>();
      for (int left = round % 50 == 0 ? 2000 : random.nextInt(100); left > 0; left--) {
        var id = new KeyId(random.nextInt(30), random.nextInt(30));
        assertThat(batch.indexOf(id.hi(), id.lo())).isEqualTo(expected.indexOf(id));
        if (!expected.contains(id)) {
          expected.add(id);
        }
        int entry = batch.add(id);
        assertThat(entry).isEqualTo(expected.indexOf(id));
        batch.setLive(
            entry,
            "a secret key of thirty-two bytes".getBytes(java.nio.charset.StandardCharsets.UTF_8),
            0);
      }
      assertThat(batch.clear().secretKeys()).isEqualTo(new byte[batch.secretKeys().length]);
    }
  }
}
