package io.shredlog.envos;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.internal.tcnative.SSL;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's TLS settings, from two files: the authority's certificate, and the node's own key and
 * certificate. Clients may be shown a {@link CompanyCertificate} instead. When any is replaced, new
 * connections use it and open ones carry on.
 */
public final class NodeTls {
  private static final Logger LOG = LoggerFactory.getLogger(NodeTls.class);

  private record Loaded(long stamp, Identity own, SslContext peerServer, SslContext peerClient) {}

  /** What clients meet: the company's certificate if there is one, and otherwise the node's. */
  private record Facing(Identity shown, SslContext kafka, SSLContext admin) {}

  private final File authority;
  private final File identity;
  private final @Nullable CompanyCertificate company;
  private long companyStamp;
  private @Nullable X509TrustManager clientTrust;
  private volatile Loaded loaded;
  private volatile Facing facing;

  public NodeTls(Path authority, Path identity) {
    this(authority, identity, null);
  }

  public NodeTls(Path authority, Path identity, @Nullable CompanyCertificate company) {
    this.authority = authority.toFile();
    this.identity = identity.toFile();
    this.company = company;
    this.companyStamp = company == null ? 0 : company.stamp();
    this.loaded = load();
    this.facing = face(loaded.own, company == null ? loaded.own : company.read());
  }

  /** The subject of a node's certificate. */
  public static String subjectOf(NodeId node) {
    return "CN=shredlog-node-" + node;
  }

  /**
   * For the Kafka port. The trust judges a client's certificate, where a connection asks for one.
   */
  public synchronized Supplier<SslContext> forClients(X509TrustManager trust) {
    clientTrust = trust;
    facing = face(loaded.own, facing.shown);
    return () -> facing.kafka;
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
    return facing.admin;
  }

  /** When the node's own certificate stops being valid. */
  public Instant expires() {
    return loaded.own.certificate().getNotAfter().toInstant();
  }

  /** Reads the files again if they have changed. If the new ones are wrong, the old stay in use. */
  public synchronized void refresh() {
    try {
      if (stamp() != loaded.stamp()) {
        Loaded next = load();
        facing = face(next.own, company == null ? next.own : facing.shown);
        loaded = next;
        LOG.info("Loaded a certificate that is valid until {}.", expires());
      }
    } catch (Refusal wrong) {
      LOG.warn(wrong.getMessage());
    }
  }

  /** The same for the company's files, but it throws the refusal for as long as they are wrong. */
  public synchronized void refreshCompanyCertificate() {
    if (company != null && company.stamp() != companyStamp) {
      long stamp = company.stamp();
      facing = face(loaded.own, company.read());
      companyStamp = stamp;
      LOG.info(
          "Loaded a certificate for clients that is valid until {}.",
          facing.shown.certificate().getNotAfter().toInstant());
    }
  }

  /** Those in use whose ends shut clients out, if they are shown others than the node's own. */
  public List<X509Certificate> companyCertificates() {
    return company == null ? List.of() : Identity.dated(facing.shown.chain());
  }

  SslContext peerServer() {
    return loaded.peerServer();
  }

  SslContext peerClient() {
    return loaded.peerClient();
  }

  private long stamp() {
    return Identity.stampOf(authority.toPath(), identity.toPath());
  }

  private Loaded load() {
    long stamp = stamp();
    try {
      String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(identity.toPath()));
      if (!mode.endsWith("------")) {
        throw Refusal.invalid("Others can read " + identity + ". Run `chmod 600` on it.");
      }
      Identity own = Identity.read(identity.toPath(), identity.toPath());
      return new Loaded(
          stamp,
          own,
          server(own).trustManager(authority).clientAuth(ClientAuth.REQUIRE).build(),
          // Peers are checked by node id, not by host name.
          SslContextBuilder.forClient()
              .keyManager(own.key(), own.chain())
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .build());
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw unusable(e);
    }
  }

  private Facing face(Identity own, Identity shown) {
    try {
      return new Facing(
          shown,
          (clientTrust == null ? server(shown) : server(shown).trustManager(clientTrust)).build(),
          AdminKeys.context(own, shown));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw company == null ? unusable(e) : company.refusal(e);
    }
  }

  private Refusal unusable(Exception cause) {
    return Refusal.invalid(
        "The certificate %s can't be used (%s). Make a new one with `shredlog cluster renew`."
            .formatted(identity, cause));
  }

  private static SslContextBuilder server(Identity identity) {
    return SslContextBuilder.forServer(identity.key(), identity.chain());
  }
}
