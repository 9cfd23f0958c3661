package io.shredlog.keeper.keyring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CryptoTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 32, 1023, 1024, 1025, 8200})
  void aSecretOfAnyLengthIsWipedWhole(int length) {
    byte[] secret = new byte[length];
    Arrays.fill(secret, (byte) 7);

    Crypto.wipe(secret);

    assertThat(secret).isEqualTo(new byte[length]);
  }
}
