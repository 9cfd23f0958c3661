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
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** A server's key, and its certificate followed by those of any intermediate authorities. */
record Identity(PrivateKey key, List<X509Certificate> chain) {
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
    return new Identity(keyOf(own, keyFile), chain);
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
    try (var pem = new PEMParser(new StringReader(Files.readString(file, ISO_8859_1)))) {
      for (Object part = pem.readObject(); part != null; part = pem.readObject()) {
        parts.add(part);
      }
    } catch (IOException | RuntimeException _) {
      throw new IOException(file + " is not whole PEM");
    }
    return parts;
  }
}
