package io.shredlog.kafka.logins;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.kafka.wire.Peer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;

/** Judges clients' certificates by the authorities that the metadata has now. Thread-safe. */
final class ClientTrust implements X509TrustManager {
  private record Parsed(
      CertificateIssuer issuer,
      List<X509Certificate> certificates,
      Set<String> keys,
      X509TrustManager trust) {
    static Parsed of(CertificateIssuer issuer) {
      List<X509Certificate> all = Certificates.parse(issuer.ca());
      return new Parsed(
          issuer,
          all,
          all.stream().map(Certificates::keyOf).collect(Collectors.toSet()),
          Certificates.trusting(all));
    }
  }

  private record Known(long version, List<Parsed> authorities) {}

  private final Metadata metadata;
  private final BooleanSupplier isCurrent;
  private volatile Known known = new Known(0, List.of());

  ClientTrust(Metadata metadata, BooleanSupplier isCurrent) {
    this.isCurrent = isCurrent;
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
    Image image = metadata.image();
    long now = System.currentTimeMillis();
    List<X509Certificate> path =
        SignedPaths.best(
                List.of(chain),
                authority.certificates,
                one ->
                    SignedPaths.endOf(List.of(one)) > now
                        && authority.issuer.upholds(image, List.of(Certificates.idOf(one))))
            .orElseThrow(
                () ->
                    new CertificateException(
                        "no trusted authority signed it, or it or its authority's has expired or is revoked"));
    authority.trust.checkClientTrusted(
        path.toArray(X509Certificate[]::new), chain[0].getPublicKey().getAlgorithm());
    List<String> restsOn =
        path.stream()
            .flatMap(one -> Stream.of(Certificates.idOf(one), Certificates.keyOf(one)))
            .toList();
    return new Peer.Vouched(authority.issuer.name(), restsOn, SignedPaths.endOf(path));
  }

  /** Whether an authority's file still has any of the keys that a login rests on. */
  boolean hasKeyOf(Peer.Vouched proof) {
    return authorities().stream()
        .anyMatch(
            one ->
                one.issuer.name().equals(proof.issuer())
                    && !Collections.disjoint(one.keys, proof.restsOn()));
  }

  private List<Parsed> authorities() {
    Image image = metadata.image();
    Known last = known;
    if (last.version != image.versionOf(CertificateIssuer.TABLE)) {
      last =
          new Known(
              image.versionOf(CertificateIssuer.TABLE),
              image.all(CertificateIssuer.TABLE).stream().map(Parsed::of).toList());
      known = last;
    }
    return last.authorities;
  }

  /**
   * A failed handshake is final, and leaves no turn for SASL. So it passes a certificate that is
   * meant for another service, or whose authority this node may have yet to hear of. Neither logs
   * anyone in.
   */
  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    var ours =
        Stream.of(getAcceptedIssuers()).map(X509Certificate::getSubjectX500Principal).toList();
    if (isCurrent.getAsBoolean()
        && Stream.of(chain).map(X509Certificate::getIssuerX500Principal).anyMatch(ours::contains)) {
      vouch(chain);
    }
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
