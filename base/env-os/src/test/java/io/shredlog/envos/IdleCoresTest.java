package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IdleCoresTest {
  @Test
  void countsOnlyTheAllowedCoresSinceTheLastReadingAndStolenTimeAsUsed() {
    var cores = new IdleCores();
    List<String> status = List.of("Cpus_allowed:\td", "Cpus_allowed_list:\t0,2-3");
    cores.shareSinceLast(status, List.of("cpu0 0 0 0 900 0 0 0 0 0 0"));

    List<String> stat =
        List.of(
            "cpu  150 50 0 1040 20 0 0 40 0 0",
            "cpu0 50 50 0 900 0 0 0 0 0 0",
            "cpu1 0 0 0 100 0 0 0 0 0 0",
            "cpu2 40 0 0 40 20 0 0 0 0 0",
            "cpu3 60 0 0 0 0 0 0 40 0 0",
            "intr 1 2 3 4 5 6 7 8 9");
    assertThat(cores.shareSinceLast(status, stat)).isEqualTo(0.2);
  }

  @Test
  void readsThisMachine() {
    assertThat(new IdleCores().share()).isBetween(0.0, 1.0);
  }
}
