package io.shredlog.kafka.logins;

import io.shredlog.cluster.Table;
import java.util.List;

/**
 * An authority whose client certificates log in the user that their common name gives.
 *
 * @param ca its certificates, in PEM
 */
record CertificateIssuer(String name, String ca, List<String> users) implements Issuer {
  /** By name. */
  static final Table<CertificateIssuer> TABLE =
      Table.lasting("certificate-issuers", CertificateIssuer.class);

  @Override
  public String description() {
    return "certificates from " + Certificates.parse(ca).getFirst().getSubjectX500Principal();
  }
}
