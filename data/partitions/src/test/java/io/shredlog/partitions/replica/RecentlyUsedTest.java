package io.shredlog.partitions.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentlyUsedTest {
  @Test
  void onlyWhatGoesUnusedIsForgotten() {
    var cache = new RecentlyUsed<String, Integer>();
    cache.get("live", _ -> 1);
    cache.get("deleted", _ -> 1);

    cache.sweep();
    cache.get("live", _ -> 2);
    cache.sweep();

    assertThat(cache.get("live", _ -> 3)).isEqualTo(1);
    assertThat(cache.get("deleted", _ -> 3)).isEqualTo(3);
  }
}
