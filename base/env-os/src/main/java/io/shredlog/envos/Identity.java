package io.shredlog.envos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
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
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** A server's key, and its certificate followed by those of any intermediate authorities. */
record Identity(PrivateKey key, List<X509Certificate> chain) {
  private static final int LEAST_RSA_BITS = 2048;
  private static final Set<ASN1Encodable> CURVES =
      Set.of(
          SECObjectIdentifiers.secp256r1,
          SECObjectIdentifiers.secp384r1,
          SECObjectIdentifiers.secp521r1);

  /**
   * From files of PEM, which may be one. Throws unless the certificate is the key's, and in date.
   */
  static Identity read(Path certificates, Path keyFile)
      throws IOException, GeneralSecurityException {
    var chain = new ArrayList<X509Certificate>();
    for (Object part : partsOf(certificates)) {
      if (part instanceof X509CertificateHolder certificate) {
        chain.add(new JcaX509CertificateConverter().getCertificate(certificate));
      }
    }
    if (chain.isEmpty()) {
      throw new CertificateException("it has no certificate in PEM");
    }
    X509Certificate own = chain.getFirst();
    try {
      own.checkValidity();
    } catch (CertificateExpiredException _) {
      throw new CertificateExpiredException("it expired at " + own.getNotAfter().toInstant());
    } catch (CertificateNotYetValidException _) {
      throw new CertificateNotYetValidException(
          "it is valid only from " + own.getNotBefore().toInstant());
    }
    requireUsualKey(own.getPublicKey());
    PrivateKey key = keyOf(own, keyFile);
    requireInOrder(chain);
    return new Identity(key, chain);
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

  private static void requireInOrder(List<X509Certificate> chain) throws CertificateException {
    for (int i = 0; i + 1 < chain.size(); i++) {
      X509Certificate one = chain.get(i);
      if (!one.getIssuerX500Principal().equals(chain.get(i + 1).getSubjectX500Principal())) {
        throw new CertificateException(
            "%s must be followed by its issuer, %s"
                .formatted(one.getSubjectX500Principal(), one.getIssuerX500Principal()));
      }
    }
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
