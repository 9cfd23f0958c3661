package io.shredlog.cli.cluster;

import io.netty.util.NetUtil;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.envos.NodeTls;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, as PEM text. */
record Authority(String certificate, String key) {
  static final Duration NODE_LIFE = Duration.ofDays(365);

  private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  static Authority create(String clusterId) throws IOException {
    KeyPair pair = newKeyPair();
    var name = new X500Name("CN=shredlog-cluster-" + clusterId);
    return selfSigned(name, publicKeyOf(pair), pair.getPrivate());
  }

  /**
   * The authority with a certificate that has a key identifier, which strict clients require. Its
   * name and key stay, so either certificate vouches for all that it has ever issued.
   */
  Authority identified() throws IOException {
    var own = (X509CertificateHolder) parse(certificate);
    return own.getExtension(Extension.subjectKeyIdentifier) != null
        ? this
        : selfSigned(own.getSubject(), own.getSubjectPublicKeyInfo(), signer());
  }

  private static Authority selfSigned(X500Name name, SubjectPublicKeyInfo publicKey, PrivateKey key)
      throws IOException {
    X509v3CertificateBuilder draft =
        draft(name, publicKey, name, publicKey, OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Authority(signed(draft, key), pem(key));
  }

  /** A new certificate for a node, followed by its key. */
  String issue(NodeInfo node, Duration life) throws IOException {
    KeyPair pair = newKeyPair();
    GeneralName[] hosts =
        Stream.of(node.host(), node.forClients().getHostString())
            .distinct()
            .map(Authority::nameOf)
            .toArray(GeneralName[]::new);
    KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var own = (X509CertificateHolder) parse(certificate);
    X509v3CertificateBuilder draft =
        draft(
                own.getSubject(),
                own.getSubjectPublicKeyInfo(),
                new X500Name(NodeTls.subjectOf(node.id())),
                publicKeyOf(pair),
                life)
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses));
    return signed(draft, signer()) + pem(pair.getPrivate());
  }

  private static GeneralName nameOf(String host) {
    boolean address = NetUtil.createByteArrayFromIpAddressString(host) != null;
    return new GeneralName(address ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private PrivateKey signer() throws IOException {
    return new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parse(key));
  }

  @Override
  public String toString() {
    return "an authority";
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer,
      SubjectPublicKeyInfo issuerKey,
      X500Name subject,
      SubjectPublicKeyInfo subjectKey,
      Duration life)
      throws IOException {
    var identifiers = new BcX509ExtensionUtils();
    Instant now = Instant.now();
    return new X509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SLACK)),
            Date.from(now.plus(life)),
            subject,
            subjectKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            identifiers.createSubjectKeyIdentifier(subjectKey))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(issuerKey));
  }

  private static SubjectPublicKeyInfo publicKeyOf(KeyPair pair) {
    return SubjectPublicKeyInfo.getInstance(pair.getPublic().getEncoded());
  }

  private static String signed(X509v3CertificateBuilder draft, PrivateKey key) throws IOException {
    try {
      return text(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException e) {
      throw new IllegalStateException("every JDK has ECDSA", e);
    }
  }

  private static KeyPair newKeyPair() {
    try {
      var generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has P-256", e);
    }
  }

  private static String pem(PrivateKey key) throws IOException {
    return text(new JcaPKCS8Generator(key, null).generate());
  }

  private static String text(Object object) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  static Object parse(String pem) throws IOException {
    try (var parser = new PEMParser(new StringReader(pem))) {
      return parser.readObject();
    }
  }
}
