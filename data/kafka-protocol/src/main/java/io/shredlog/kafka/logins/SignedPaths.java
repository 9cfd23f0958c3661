package io.shredlog.kafka.logins;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Follows a client's certificate up to the top of an authority's file. PKIX stops at the first
 * trusted certificate and takes it as given, but that too may expire or be revoked. Anyone can make
 * a certificate with any name or public key, so only signatures count.
 */
final class SignedPaths {
  private final List<X509Certificate> trusted;
  private final Predicate<X509Certificate> holds;

  /** The trusted certificates, and those of the client's authorities that they vouch for. */
  private final List<X509Certificate> signers;

  private SignedPaths(
      List<X509Certificate> chain,
      List<X509Certificate> trusted,
      Predicate<X509Certificate> holds) {
    this.trusted = trusted;
    this.holds = holds;
    signers = new ArrayList<>(trusted);
    for (int next = 0; next < signers.size(); next++) {
      for (X509Certificate sent : chain) {
        if (sent.getBasicConstraints() >= 0
            && !signers.contains(sent)
            && signed(signers.get(next), sent)) {
          signers.add(sent);
        }
      }
    }
  }

  /**
   * The path from a chain's first certificate on which all hold. A renewed authority makes several,
   * and this is the one that lasts longest.
   */
  static Optional<List<X509Certificate>> best(
      List<X509Certificate> chain,
      List<X509Certificate> trusted,
      Predicate<X509Certificate> holds) {
    return new SignedPaths(chain, trusted, holds)
        .completing(List.of(chain.getFirst()))
        .max(Comparator.comparingLong(SignedPaths::endOf));
  }

  /** When its first certificate expires. */
  static long endOf(List<X509Certificate> path) {
    return path.stream()
        .mapToLong(one -> one.getNotAfter().toInstant().toEpochMilli())
        .min()
        .orElseThrow();
  }

  private Stream<List<X509Certificate>> completing(List<X509Certificate> path) {
    X509Certificate top = path.getLast();
    if (!holds.test(top)) {
      return Stream.empty();
    }
    // A key that is on the path already leads in a circle, as a root's own does.
    var keys = path.stream().map(X509Certificate::getPublicKey).toList();
    List<X509Certificate> above =
        signers.stream()
            .filter(one -> !keys.contains(one.getPublicKey()) && signed(one, top))
            .toList();
    if (above.isEmpty()) {
      return trusted.contains(top) ? Stream.of(path) : Stream.empty();
    }
    return above.stream()
        .flatMap(signer -> completing(Stream.concat(path.stream(), Stream.of(signer)).toList()));
  }

  static boolean signed(X509Certificate signer, X509Certificate certificate) {
    if (!signer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
      return false;
    }
    try {
      certificate.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
