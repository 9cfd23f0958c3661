package io.shredlog.kafka.logins;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.kafka.wire.Peer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;

/** Judges clients' certificates by the authorities that the metadata has now. Thread-safe. */
final class ClientTrust {
  private record Parsed(
      CertificateIssuer issuer, List<X509Certificate> certificates, X509TrustManager trust) {

    static Parsed of(CertificateIssuer issuer) {
      List<X509Certificate> all = Certificates.parse(issuer.ca());
      return new Parsed(issuer, all, Certificates.trusting(all));
    }
  }

  private record Known(long version, List<Parsed> authorities) {}

  private final Metadata metadata;
  private final AgreedTime time;

  private volatile Known known = new Known(0, List.of());

  ClientTrust(Metadata metadata, AgreedTime time) {
    this.time = time;
    this.metadata = metadata;
  }

  /** A proof from each authority that vouches for a chain. Throws the reason if none does. */
  List<Peer.Vouched> vouch(X509Certificate[] chain) throws CertificateException {
    long version = version();
    var proofs = new ArrayList<Peer.Vouched>();
    var failure = new CertificateException("no authority is trusted");
    for (Parsed authority : authorities()) {
      try {
        long until = endOf(authority, chain);
        String name = authority.issuer.name();
        proofs.add(new Peer.Vouched(name, new Standing(name, chain, version, until), until));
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

  /** Until when an authority vouches for a chain. Throws the reason if it doesn't. */
  private long endOf(Parsed authority, X509Certificate[] chain) throws CertificateException {
    Image image = metadata.image();
    long now = time.bestGuess();
    var related = Stream.concat(Stream.of(chain), authority.certificates.stream()).toList();
    List<X509Certificate> path =
        SignedPaths.best(
                List.of(chain),
                authority.certificates,
                one ->
                    one.getNotBefore().toInstant().toEpochMilli() <= now
                        && SignedPaths.endOf(List.of(one)) > now
                        && !RevokedCertificates.include(image, one, related))
            .orElseThrow(
                () ->
                    new CertificateException(
                        "no trusted authority signed it, or it or its authority's has expired, is not yet valid or is revoked"));
    authority.trust.checkClientTrusted(
        path.toArray(X509Certificate[]::new), chain[0].getPublicKey().getAlgorithm());
    return SignedPaths.endOf(path);
  }

  /** Judges an open connection as it would a new one, whenever an authority or a list changes. */
  private final class Standing implements BooleanSupplier {
    private final String issuer;
    private final X509Certificate[] chain;
    private final long loginEndMillis;
    private long judgedAtVersion;
    private long untilMillis;

    Standing(String issuer, X509Certificate[] chain, long version, long untilMillis) {
      this.issuer = issuer;
      this.chain = chain;
      this.loginEndMillis = untilMillis;
      this.judgedAtVersion = version;
      this.untilMillis = untilMillis;
    }

    @Override
    public synchronized boolean getAsBoolean() {
      long version = version();
      if (version != judgedAtVersion) {
        judgedAtVersion = version;
        untilMillis = judge();
      }
      return untilMillis >= loginEndMillis || untilMillis > time.bestGuess();
    }

    private long judge() {
      try {
        for (Parsed authority : authorities()) {
          if (authority.issuer.name().equals(issuer)) {
            return endOf(authority, chain);
          }
        }
      } catch (CertificateException _) {
        // It holds no longer.
      }
      return 0;
    }
  }

  private long version() {
    Image image = metadata.image();
    return Math.max(image.versionOf(CertificateIssuer.TABLE), RevokedCertificates.versionIn(image));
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

  X509Certificate[] acceptedIssuers() {
    return authorities().stream()
        .flatMap(authority -> Stream.of(authority.trust.getAcceptedIssuers()))
        .toArray(X509Certificate[]::new);
  }
}
