package io.shredlog.kafka.logins;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRLException;
import java.security.cert.CRLReason;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/** Reads certificates and their revocations from PEM text. */
final class Certificates {
  private Certificates() {}

  /** Refuses text that has none. */
  static List<X509Certificate> parse(String pem) {
    try {
      var all = CertificateFactory.getInstance("X.509").generateCertificates(streamOf(pem));
      if (!all.isEmpty() && !pem.contains("PRIVATE KEY")) {
        return all.stream().map(X509Certificate.class::cast).toList();
      }
    } catch (CertificateException _) {
      // Refused below.
    }
    throw Refusal.invalid("Give --ca a PEM file of certificates, with no private key.");
  }

  static X509TrustManager trusting(List<X509Certificate> authorities) {
    try {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("every JDK has PKIX", e);
    }
  }

  static String keyOf(X509Certificate certificate) {
    return Sha256.hex(certificate.getPublicKey().getEncoded());
  }

  /** What a list of revocations knows a certificate by. */
  static String idOf(X509Certificate certificate) {
    return idOf(certificate.getIssuerX500Principal(), certificate.getSerialNumber());
  }

  private static String idOf(X500Principal issuer, BigInteger serial) {
    return Sha256.hex(issuer.getName(X500Principal.CANONICAL).getBytes(UTF_8)).substring(0, 8)
        + "/"
        + serial.toString(16);
  }

  /** The ids in some lists. Refuses one that none of the authorities signed. */
  static List<String> revokedIn(String pem, List<X509Certificate> authorities) {
    List<X509CRL> lists;
    try {
      lists =
          CertificateFactory.getInstance("X.509").generateCRLs(streamOf(pem)).stream()
              .map(X509CRL.class::cast)
              .toList();
    } catch (CertificateException | CRLException _) {
      lists = List.of();
    }
    if (lists.isEmpty()) {
      throw Refusal.invalid("Give --crl a PEM file of revocation lists.");
    }
    var ids = new ArrayList<String>();
    for (X509CRL list : lists) {
      if (authorities.stream().noneMatch(authority -> signed(authority, list))) {
        throw Refusal.invalid(
            "No certificate in --ca signed the list of %s. Add that one at the end of the file."
                .formatted(list.getIssuerX500Principal()));
      }
      Objects.requireNonNullElse(list.getRevokedCertificates(), Set.<X509CRLEntry>of()).stream()
          .filter(entry -> entry.getRevocationReason() != CRLReason.REMOVE_FROM_CRL)
          .forEach(
              entry ->
                  ids.add(
                      idOf(
                          Objects.requireNonNullElse(
                              entry.getCertificateIssuer(), list.getIssuerX500Principal()),
                          entry.getSerialNumber())));
    }
    return ids;
  }

  private static boolean signed(X509Certificate authority, X509CRL list) {
    try {
      list.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Its subject's common name, if it has exactly one. */
  static Optional<String> commonName(X509Certificate certificate) {
    try {
      List<Rdn> names =
          new LdapName(certificate.getSubjectX500Principal().getName())
              .getRdns().stream().filter(part -> part.toAttributes().get("CN") != null).toList();
      return names.size() == 1
              && names.getFirst().size() == 1
              && names.getFirst().getValue() instanceof String name
          ? Optional.of(name)
          : Optional.empty();
    } catch (InvalidNameException _) {
      return Optional.empty();
    }
  }

  private static InputStream streamOf(String pem) {
    return new ByteArrayInputStream(pem.getBytes(UTF_8));
  }
}
