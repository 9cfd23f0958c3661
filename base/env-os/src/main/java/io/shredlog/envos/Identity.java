package io.shredlog.envos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.cms.ContentInfo;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.X509TrustedCertificateBlock;

/** A server's key, and its certificate followed by those of any intermediate authorities. */
record Identity(PrivateKey key, List<X509Certificate> chain) {
  private static final int LEAST_RSA_BITS = 2048;
  private static final Set<ASN1Encodable> CURVES =
      Set.of(
          SECObjectIdentifiers.secp256r1,
          SECObjectIdentifiers.secp384r1,
          SECObjectIdentifiers.secp521r1);

  /**
   * From files of PEM, which may be one. Throws unless the first certificate is the key's, and the
   * chain is sound and in date.
   */
  static Identity read(Path certificates, Path keyFile)
      throws IOException, GeneralSecurityException {
    var chain = new ArrayList<X509Certificate>();
    for (Object part : partsOf(certificates)) {
      Object plain =
          part instanceof X509TrustedCertificateBlock trusted
              ? trusted.getCertificateHolder()
              : part;
      if (plain instanceof X509CertificateHolder certificate) {
        chain.add(new JcaX509CertificateConverter().getCertificate(certificate));
      } else if (plain instanceof ContentInfo) {
        throw new CertificateException(
            "it has a part in PKCS #7: convert that with `openssl pkcs7 -print_certs`");
      }
    }
    if (chain.isEmpty()) {
      throw new CertificateException("it has no certificate in PEM");
    }
    X509Certificate own = chain.getFirst();
    for (X509Certificate one : dated(chain)) {
      requireInDate(one, one.equals(own) ? "it" : one.getSubjectX500Principal().toString());
    }
    requireUsualKey(own.getPublicKey());
    PrivateKey key = keyOf(own, keyFile);
    requireInOrder(chain);
    return new Identity(key, chain);
  }

  /** Those whose dates count. Clients go by their own copy of a root. */
  static List<X509Certificate> dated(List<X509Certificate> chain) {
    X509Certificate last = chain.getLast();
    boolean endsInRoot =
        chain.size() > 1 && last.getIssuerX500Principal().equals(last.getSubjectX500Principal());
    return chain.subList(0, chain.size() - (endsInRoot ? 1 : 0));
  }

  private static void requireInDate(X509Certificate one, String name) throws CertificateException {
    try {
      one.checkValidity();
    } catch (CertificateExpiredException _) {
      throw new CertificateExpiredException(name + " expired at " + one.getNotAfter().toInstant());
    } catch (CertificateNotYetValidException _) {
      throw new CertificateNotYetValidException(
          name + " is valid only from " + one.getNotBefore().toInstant());
    }
  }

  /** Clients refuse others. */
  private static void requireUsualKey(PublicKey key) throws KeyException {
    if (key instanceof RSAPublicKey rsa && rsa.getModulus().bitLength() < LEAST_RSA_BITS) {
      throw new KeyException("its RSA key has fewer than " + LEAST_RSA_BITS + " bits");
    }
    var algorithm = SubjectPublicKeyInfo.getInstance(key.getEncoded()).getAlgorithm();
    if (key instanceof ECPublicKey && !CURVES.contains(algorithm.getParameters())) {
      throw new KeyException("its curve is not P-256, P-384 or P-521");
    }
  }

  private static void requireInOrder(List<X509Certificate> chain) throws GeneralSecurityException {
    for (int i = 0; i + 1 < chain.size(); i++) {
      X509Certificate one = chain.get(i);
      if (!one.getIssuerX500Principal().equals(chain.get(i + 1).getSubjectX500Principal())) {
        throw new CertificateException(
            "%s must be followed by its issuer, %s"
                .formatted(one.getSubjectX500Principal(), one.getIssuerX500Principal()));
      }
      try {
        // The JDK lacks some curves that authorities use.
        one.verify(chain.get(i + 1).getPublicKey(), new BouncyCastleProvider());
      } catch (InvalidKeyException | SignatureException _) {
        throw new CertificateException(
            "%s is followed by a certificate of %s with another key than signed it"
                .formatted(one.getSubjectX500Principal(), one.getIssuerX500Principal()));
      }
    }
  }

  /** Changes when any of the files does, whatever their times say. */
  static long stampOf(Path... files) {
    var sum = new CRC32C();
    for (Path file : files) {
      try {
        sum.update(Files.readAllBytes(file));
      } catch (IOException _) {
        sum.update(0);
      }
    }
    return sum.getValue();
  }

  X509Certificate certificate() {
    return chain.getFirst();
  }

  private static PrivateKey keyOf(X509Certificate certificate, Path file)
      throws IOException, GeneralSecurityException {
    PrivateKeyInfo found =
        partsOf(file).stream()
            .map(part -> part instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : part)
            .filter(PrivateKeyInfo.class::isInstance)
            .map(PrivateKeyInfo.class::cast)
            .findFirst()
            .orElseThrow(() -> new KeyException(file + " has no unencrypted key in PEM"));
    String kind = certificate.getPublicKey().getAlgorithm();
    var proof =
        Signature.getInstance(
            switch (kind) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> throw new KeyException("its key is neither RSA nor ECDSA");
            });
    try {
      PrivateKey key =
          KeyFactory.getInstance(kind).generatePrivate(new PKCS8EncodedKeySpec(found.getEncoded()));
      proof.initSign(key);
      byte[] signature = proof.sign();
      proof.initVerify(certificate.getPublicKey());
      if (proof.verify(signature)) {
        return key;
      }
    } catch (InvalidKeySpecException | SignatureException _) {
      // It is a key of another kind, or size.
    }
    throw new KeyException(file + " is not the key of its first certificate");
  }

  private static List<Object> partsOf(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException(file + " is missing, or can't be read");
    }
    var parts = new ArrayList<>();
    // The parser skips a part that begins within a line: after a byte order mark, or another's end.
    String text = Files.readString(file, ISO_8859_1).replace("-----BEGIN ", "\n-----BEGIN ");
    if (text.indexOf(0) >= 0) {
      throw new IOException(file + " is not all text in PEM: some of it may be DER or UTF-16");
    }
    try (var pem = new PEMParser(new StringReader(text))) {
      for (Object part = pem.readObject(); part != null; part = pem.readObject()) {
        parts.add(part);
      }
    } catch (IOException | RuntimeException _) {
      throw new IOException(file + " is not whole PEM");
    }
    return parts;
  }
}
