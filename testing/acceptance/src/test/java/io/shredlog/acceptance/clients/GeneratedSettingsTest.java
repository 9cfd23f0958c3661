package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The client settings that a secure cluster comes with, under a quota. */
class GeneratedSettingsTest extends LoginCluster {
  @Test
  void aProducerThatIsDelayedPastItsTimeLimitStoresEachEventOnce() {
    cluster.shredlog().run("quota", "set", "admin", "--produce", "200KB/s");
    String kcat =
        "kcat -F %s -t notes".formatted(cluster.folder().resolve("librdkafka.properties"));

    shell("seq -f %0200g 15000 >sent; " + kcat + " -P <sent");

    assertThat(shell(kcat + " -C -e -q | cksum")).isEqualTo(shell("cksum <sent"));
  }

  @Test
  void aQuotaForAMisspeltUserIsRefused() {
    assertThat(cluster.shredlog().attempt("quota", "set", "amdin", "--produce", "1MB/s").err())
        .contains("There is no user 'amdin'");
  }
}
