package io.shredlog.kafka.logins;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.SimCluster;
import io.shredlog.envsim.KnownBug;
import io.shredlog.envsim.SimWorld;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;

class SharedCertificateTest {
  private static final String EXPIRED =
      """
      -----BEGIN CERTIFICATE-----
      MIIBGTCBwQIUJJmjC/ZDRb91LfLvCnKKguv5nXAwCgYIKoZIzj0EAwIwEjEQMA4G
      A1UEAwwHQ2xpZW50czAeFw0yMDAxMDEwMDAwMDBaFw0yMDAxMDIwMDAwMDBaMA4x
      DDAKBgNVBAMMA2FkYTBZMBMGByqGSM49AgEGCCqGSM49AwEHA0IABGaPwKkPOwKX
      LUb1k/ZuVKu7oAiOplwvlD9zFFcgWwpjMkxV84K/MJkZWdKx8QyebwvZt0KCAyPn
      ibftH+GsAJYwCgYIKoZIzj0EAwIDRwAwRAIgeryFtfD+dq+/ZtKo3AW1r80uDVhD
      3TpWRmohVnUFQSoCIFse96LbzjdIPwuZurc4y+x9ZpMn8gmgkNPJf+rW4bEK
      -----END CERTIFICATE-----
      """;

  @Test
  @KnownBug("wilds-3")
  void aClientThatTriesALapsedOneAloneDoesNotKeepAnotherFromShowingItsPassword() {
    var cluster =
        new SimCluster<>(new SimWorld(1), node -> new LoneCertificates(node.env().clock()));
    X509Certificate shared = Certificates.parse(EXPIRED).getFirst();

    cluster.services(1).note(shared, false);

    assertThat(cluster.services(1).has(shared)).as("the other's handshake fails").isFalse();
  }
}
