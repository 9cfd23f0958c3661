package io.shredlog.cli.cluster;

import io.netty.util.NetUtil;
import io.shredlog.cli.Profile;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.access.Secrets;
import io.shredlog.envos.PrivateFiles;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes what a new cluster's first administrator connects with. */
record ClientFiles(ClusterFolder folder, ClusterSettings settings, Secrets secrets) {
  private static final String CLIENT_SETTINGS =
      "# The administrator's settings for %s. They hold a password.\n";

  void writeProfile(@Nullable Authority authority) throws IOException {
    String scheme = authority == null ? "http://" : "https://";
    var profile =
        new Profile(
            settings.clusterId(),
            adminAddresses().map(address -> scheme + address).toList(),
            bootstrap(),
            secrets.token(),
            authority == null ? null : authority.certificate(),
            authority == null ? null : ClusterSettings.ADMINISTRATOR,
            authority == null ? null : secrets.password());
    PrivateFiles.write(folder.profileFile(), Documents.toYaml(profile));
  }

  /** With no authority, clients go by those that their machine trusts. */
  void writeKafkaSettings(@Nullable Path authority) throws IOException {
    PrivateFiles.write(
        folder.path().resolve("java.properties"),
        CLIENT_SETTINGS.formatted("the Java client")
            + """
            bootstrap.servers=%s
            security.protocol=SASL_SSL
            %s
            sasl.mechanism=SCRAM-SHA-256
            sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required \
            username="%s" password="%s";
            # A silent leader is replaced within 2 s. By default a client waits 30 s for it.
            request.timeout.ms=3000
            socket.connection.setup.timeout.ms=1500
            # Unless it rests longer between dials than between questions, it may dial that leader
            # again and again before it asks for the new one.
            retry.backoff.max.ms=100
            reconnect.backoff.ms=150
            reconnect.backoff.max.ms=1000
            """
                .formatted(
                    values(authority, "ssl.truststore.type=PEM", "ssl.truststore.location=")));
    PrivateFiles.write(
        folder.path().resolve("librdkafka.properties"),
        CLIENT_SETTINGS.formatted("librdkafka")
            + """
            bootstrap.servers=%s
            security.protocol=SASL_SSL
            %s
            sasl.mechanism=SCRAM-SHA-256
            sasl.username=%s
            sasl.password=%s
            # A silent leader is replaced within 2 s. By default a client waits 60 s for it.
            socket.timeout.ms=3000
            # Otherwise a request that times out, as under a quota, may be stored twice.
            enable.idempotence=true
            """
                .formatted(values(authority, "ssl.ca.location=")));
  }

  private Object[] values(@Nullable Path authority, String... trustLines) {
    String trust =
        authority == null
            ? "# If this machine doesn't trust the authority of `client_tls`, name its file:\n#"
                + String.join("\n#", trustLines)
            : String.join("\n", trustLines) + authority;
    return new Object[] {bootstrap(), trust, ClusterSettings.ADMINISTRATOR, secrets.password()};
  }

  /** A few are enough to find the rest. */
  private Stream<NodeInfo> logNodes() {
    return settings.founders().stream().filter(node -> node.has(Role.LOG)).limit(20);
  }

  private String bootstrap() {
    return logNodes()
        .map(n -> NetUtil.toSocketAddressString(n.forClients()))
        .collect(Collectors.joining(","));
  }

  /** The command may run on either side of whatever translates addresses. */
  private Stream<String> adminAddresses() {
    return logNodes()
        .flatMap(
            node ->
                Stream.of(node.host(), node.forClients().getHostString())
                    .map(host -> NetUtil.toSocketAddressString(host, node.adminPort())))
        .distinct();
  }
}
