package io.shredlog.kafka.logins;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.kafka.wire.Peer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;

/** Judges clients' certificates by the authorities that the metadata has now. Thread-safe. */
final class ClientTrust implements X509TrustManager {
  private record Parsed(CertificateIssuer issuer, X509TrustManager trust) {}

  private record Known(long version, List<Parsed> authorities) {}

  private final Metadata metadata;
  private volatile Known known = new Known(0, List.of());

  ClientTrust(Metadata metadata) {
    this.metadata = metadata;
  }

  /** A proof from each authority that vouches for a chain. Throws the reason if none does. */
  List<Peer.Vouched> vouch(X509Certificate[] chain) throws CertificateException {
    var proofs = new ArrayList<Peer.Vouched>();
    var failure = new CertificateException("no authority is trusted");
    for (Parsed authority : authorities()) {
      try {
        proofs.add(vouch(authority, chain));
      } catch (CertificateException e) {
        failure = e;
      }
    }
    if (proofs.isEmpty()) {
      TrustedIssuers.logFailure("its certificate is not valid (" + failure.getMessage() + ")");
      throw failure;
    }
    return proofs;
  }

  private Peer.Vouched vouch(Parsed authority, X509Certificate[] chain)
      throws CertificateException {
    authority.trust.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
    // PKIX takes a trusted certificate as given, but that too may expire or be revoked.
    var path = new LinkedHashSet<>(List.of(chain));
    for (int size = 0; size < path.size(); ) {
      size = path.size();
      var signers = path.stream().map(X509Certificate::getIssuerX500Principal).toList();
      Stream.of(authority.trust.getAcceptedIssuers())
          .filter(one -> signers.contains(one.getSubjectX500Principal()))
          .forEach(path::add);
    }
    // An authority's file may have its certificates from both before and after a renewal.
    var ends =
        path.stream()
            .skip(1)
            .collect(
                Collectors.toMap(
                    X509Certificate::getSubjectX500Principal, ClientTrust::endOf, Math::max));
    long until = ends.values().stream().reduce(endOf(chain[0]), Math::min);
    List<String> ids = path.stream().map(Certificates::idOf).toList();
    if (until <= System.currentTimeMillis() || !authority.issuer.upholds(metadata.image(), ids)) {
      throw new CertificateException("it, or its authority's, has expired or is revoked");
    }
    return new Peer.Vouched(authority.issuer.name(), ids, until);
  }

  private static long endOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant().toEpochMilli();
  }

  private List<Parsed> authorities() {
    Image image = metadata.image();
    Known last = known;
    if (last.version != image.versionOf(CertificateIssuer.TABLE)) {
      last =
          new Known(
              image.versionOf(CertificateIssuer.TABLE),
              image.all(CertificateIssuer.TABLE).stream()
                  .map(
                      issuer ->
                          new Parsed(
                              issuer, Certificates.trusting(Certificates.parse(issuer.ca()))))
                  .toList());
      known = last;
    }
    return last.authorities;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    vouch(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("it judges only clients");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities().stream()
        .flatMap(authority -> Stream.of(authority.trust.getAcceptedIssuers()))
        .toArray(X509Certificate[]::new);
  }
}
