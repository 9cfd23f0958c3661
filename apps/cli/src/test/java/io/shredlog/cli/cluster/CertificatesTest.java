package io.shredlog.cli.cluster;

import static io.shredlog.cli.cluster.Authority.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Refusal;
import io.shredlog.envos.NodeTls;
import io.shredlog.envos.PeerIdentity;
import io.shredlog.envos.PeerNetwork;
import io.shredlog.envos.PrivateFiles;
import io.shredlog.envos.SystemEntropy;
import io.shredlog.envos.SystemThreads;
import java.io.IOException;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Callers that know the cluster's secret, and differ only in their certificates. */
class CertificatesTest {
  private static final Method<byte[], byte[]> ECHO =
      new Method<>("echo", Method.Lane.LIVE, Codec.BYTES, Codec.BYTES);
  private static final List<NodeInfo> NODES =
      ClusterSettings.local("c", 3, 4, 9092, true).founders();
  private static final NodeInfo SERVER = NODES.get(0);
  private static final NodeInfo CALLER = NODES.get(1);
  private static final SystemThreads THREADS = new SystemThreads(2, AssertionError::new);

  @TempDir Path folder;
  private final List<PeerNetwork> networks = new ArrayList<>();
  private final AtomicInteger handled = new AtomicInteger();
  private Authority ours;
  private InetSocketAddress address;

  private NodeTls tls(String identity) throws IOException {
    Path own = Files.createTempDirectory(folder, "node");
    PrivateFiles.write(own.resolve("authority"), ours.certificate());
    PrivateFiles.write(own.resolve("identity"), identity);
    return new NodeTls(own.resolve("authority"), own.resolve("identity"));
  }

  private PeerNetwork network(NodeId id, NodeTls tls) {
    var identity = new PeerIdentity(id, "secret", tls);
    networks.add(
        new PeerNetwork(identity, _ -> address, THREADS, new SystemEntropy(), NodeMemory.usual()));
    return networks.getLast();
  }

  private byte[] call(NodeTls tls) {
    return network(CALLER.id(), tls)
        .rpc()
        .call(SERVER.id(), ECHO, new byte[1], Duration.ofMinutes(1))
        .join();
  }

  private void assertRefused(NodeTls tls) {
    assertThatThrownBy(() -> call(tls))
        .cause()
        .isInstanceOf(Refusal.class)
        .hasMessageNotContaining("in time");
    assertThat(handled).hasValue(0);
  }

  @BeforeEach
  void listen() throws IOException {
    ours = Authority.create("ours");
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) free.getLocalSocketAddress();
    }
    PeerNetwork server = network(SERVER.id(), tls(ours.issue(SERVER, Authority.NODE_LIFE)));
    server
        .rpc()
        .serve(
            ECHO,
            (_, bytes) -> {
              handled.incrementAndGet();
              return CompletableFuture.completedFuture(bytes);
            });
    server.listen(address);
  }

  @AfterEach
  void close() {
    networks.forEach(PeerNetwork::close);
  }

  @Test
  void aNodesOwnCertificateIsAccepted() throws IOException {
    assertThat(call(tls(ours.issue(CALLER, Authority.NODE_LIFE)))).hasSize(1);
  }

  @Test
  void aNodesCertificateNamesItsAuthoritysKey() throws Exception {
    assertChained(ours.issue(CALLER, Authority.NODE_LIFE), ours);
    assertThat(ours.identified()).isEqualTo(ours);
  }

  @Test
  void anAuthorityWithNoKeyIdentifierGainsOneAndEitherCertificateVouchesForNodes()
      throws Exception {
    var key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parse(ours.key()));
    var stripped =
        new X509v3CertificateBuilder((X509CertificateHolder) parse(ours.certificate()))
            .removeExtension(Extension.subjectKeyIdentifier)
            .removeExtension(Extension.authorityKeyIdentifier)
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(stripped);
    }
    var old = new Authority(text.toString(), ours.key());
    String identity = old.issue(CALLER, Authority.NODE_LIFE);

    assertChained(identity, old.identified());
    for (Authority trusted : List.of(old, old.identified())) {
      ours = trusted;
      assertThat(call(tls(identity))).hasSize(1);
    }
  }

  private static void assertChained(String identity, Authority authority) throws IOException {
    var own = ((X509CertificateHolder) parse(identity)).getExtensions();
    var issuers = ((X509CertificateHolder) parse(authority.certificate())).getExtensions();

    assertThat(SubjectKeyIdentifier.fromExtensions(own)).isNotNull();
    assertThat(AuthorityKeyIdentifier.fromExtensions(own).getKeyIdentifierOctets())
        .isEqualTo(SubjectKeyIdentifier.fromExtensions(issuers).getKeyIdentifier());
  }

  @Test
  void noneOrAnotherNodesOrAnotherClustersIsRefused() throws IOException {
    assertRefused(null);
    assertRefused(tls(ours.issue(NODES.get(2), Authority.NODE_LIFE)));
    assertRefused(tls(Authority.create("ours").issue(CALLER, Authority.NODE_LIFE)));
  }

  @Test
  void oneThatHasExpiredIsRefusedByPeersAndAtStart() throws IOException, InterruptedException {
    String shortLived = ours.issue(CALLER, Duration.ofSeconds(10));
    NodeTls tls = tls(shortLived);
    Thread.sleep(Duration.between(Instant.now(), tls.expires()).plusSeconds(2));

    assertRefused(tls);
    assertThatThrownBy(() -> tls(shortLived)).hasMessageContainingAll("Expired", "cluster renew");
  }
}
