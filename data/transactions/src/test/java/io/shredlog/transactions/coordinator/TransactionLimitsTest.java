package io.shredlog.transactions.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransactionLimitsTest {
  private static final int LARGEST_ID_BYTES = 1200;

  @Test
  void aShardOfATinyNodeStillHasRoomForDozensOfIds() {
    assertThat(TransactionLimits.within(128 << 10).idBytes()).isGreaterThan(48 * LARGEST_ID_BYTES);
  }
}
