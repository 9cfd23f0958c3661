package io.shredlog.envos;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's TLS settings, from two files: the authority's certificate, and the node's own key and
 * certificate. When either is replaced, new connections use it and open ones carry on.
 */
public final class NodeTls {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);

  private record Loaded(
      long stamp,
      Instant expires,
      SslContext peerServer,
      SslContext peerClient,
      SslContext clients,
      SSLContext admin) {}

  private final File authority;
  private final File identity;
  private volatile @Nullable X509TrustManager clientTrust;
  private volatile Loaded loaded;

  public NodeTls(Path authority, Path identity) {
    this.authority = authority.toFile();
    this.identity = identity.toFile();
    this.loaded = load();
  }

  /** The subject of a node's certificate. */
  public static String subjectOf(NodeId node) {
    return "CN=shredlog-node-" + node;
  }

  /**
   * For the Kafka port. The trust judges a client's certificate, where a connection asks for one.
   */
  public Supplier<SslContext> forClients(X509TrustManager trust) {
    clientTrust = trust;
    loaded = load();
    return () -> loaded.clients();
  }

  /** Call it during a handshake, so that this client's next is a whole one. */
  public static void forbidResumption(SSLEngine engine) {
    engine.getHandshakeSession().invalidate();
    // BoringSSL issues tickets even for a session that is invalid.
    if (engine instanceof ReferenceCountedOpenSslEngine boring) {
      SSL.setOptions(boring.sslPointer(), SSL.SSL_OP_NO_TICKET);
    }
  }

  /** For the admin port. */
  public SSLContext forAdmin() {
    return loaded.admin();
  }

  /** When the certificate in use stops being valid. */
  public Instant expires() {
    return loaded.expires();
  }

  /** Reads the files again if they have changed. If the new ones are wrong, the old stay in use. */
  public void refresh() {
    try {
      if (stamp() != loaded.stamp()) {
        loaded = load();
        LOG.info("Loaded a certificate that is valid until {}.", loaded.expires());
      }
    } catch (Refusal wrong) {
      LOG.warn(wrong.getMessage());
    }
  }

  SslContext peerServer() {
    return loaded.peerServer();
  }

  SslContext peerClient() {
    return loaded.peerClient();
  }

  private long stamp() {
    return authority.lastModified() * 31 + identity.lastModified();
  }

  private Loaded load() {
    long stamp = stamp();
    try (InputStream in = Files.newInputStream(identity.toPath())) {
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(identity.toPath()));
      if (!mode.endsWith("------")) {
        throw Refusal.invalid("Others can read " + identity + ". Run `chmod 600` on it.");
      }
      var own = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      own.checkValidity();
      return new Loaded(
          stamp,
          own.getNotAfter().toInstant(),
          server().trustManager(authority).clientAuth(ClientAuth.REQUIRE).build(),
          // Peers are checked by node id, not by host name.
          SslContextBuilder.forClient()
              .keyManager(identity, identity)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .build(),
          (clientTrust == null ? server() : server().trustManager(clientTrust)).build(),
          ((JdkSslContext) server().sslProvider(SslProvider.JDK).build()).context());
    } catch (IOException | CertificateException | IllegalArgumentException e) {
      throw Refusal.invalid(
          "The certificate %s can't be used (%s). Make a new one with `shredlog cluster renew`."
              .formatted(identity, e));
    }
  }

  private SslContextBuilder server() {
    return SslContextBuilder.forServer(identity, identity);
  }
}
