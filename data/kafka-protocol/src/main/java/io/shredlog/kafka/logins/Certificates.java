package io.shredlog.kafka.logins;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Reads certificates from PEM text. */
public final class Certificates {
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

  static String userOf(X509Certificate certificate) {
    return userOf(certificate.getSubjectX500Principal().getName());
  }

  /**
   * The user that a subject names: its common name or, in a directory, the one that is farthest
   * from the domain. Authorities differ in which of any other several they check, so such a subject
   * goes by all of its name (RFC 4514). No common name can pass for that, which has an equals sign.
   */
  public static String userOf(String subject) {
    try {
      List<Rdn> parts = new LdapName(subject).getRdns();
      boolean reversed = !parts.isEmpty() && isDomain(parts.getLast());
      List<Rdn> downward = reversed ? parts.reversed() : parts;
      List<Object> names = commonNames(downward);
      if (names.size() > 1 && isDomain(downward.getFirst())) {
        names = commonNames(List.of(downward.getLast()));
      }
      return names.size() == 1 && names.getFirst() instanceof String name && !name.contains("=")
          ? name
          : subject;
    } catch (NamingException | IllegalArgumentException | IndexOutOfBoundsException _) {
      // LdapName throws each of these for some text that is no subject.
      return subject;
    }
  }

  private static boolean isDomain(Rdn part) {
    return part.size() == 1 && part.getType().equals("DC");
  }

  private static List<Object> commonNames(List<Rdn> parts) throws NamingException {
    var names = new ArrayList<Object>();
    for (Rdn part : parts) {
      Attribute found = part.toAttributes().get("CN");
      if (found != null) {
        names.addAll(Collections.list(found.getAll()));
      }
    }
    return names;
  }

  static InputStream streamOf(String pem) {
    return new ByteArrayInputStream(pem.getBytes(UTF_8));
  }
}
