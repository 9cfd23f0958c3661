package io.shredlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cli.cluster.ClusterFolder.Machine;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.node.NodeConfig;
import io.shredlog.node.NodeConfig.ClientTls;
import io.shredlog.node.NodeConfig.ShareWrap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An inventory's {@code client_tls} and {@code share_wrap} reach the nodes that use them. */
class SecuritySettingsTest {
  private static final String WRAP = "share_wrap: [{name: v, command: [wrap-vault, transit/k]}]";

  @TempDir Path scratch;

  @Test
  void logNodesGetTheCertificateAndKeepersTheirWrappers() throws IOException {
    ClusterFolder folder = found("cores: 1", WRAP);
    NodeConfig log = NodeConfig.read(folder.configFile("log"));
    NodeConfig keeper = NodeConfig.read(folder.configFile("keeper-1"));

    assertThat(log.clientTls())
        .isEqualTo(new ClientTls("c", "k"))
        .isEqualTo(folder.usualClientTls());
    assertThat(keeper.clientTls()).isNull();
    assertThat(keeper.shareWrap())
        .containsExactly(new ShareWrap("v", List.of("wrap-vault", "transit/k"), false))
        .isEqualTo(folder.usualShareWrap());
    assertThat(folder.path().resolve("java.properties")).content().doesNotContain("authority.pem");
  }

  @Test
  void settingsThatANodeCouldNotUseAreRefused() {
    assertThatThrownBy(() -> found(WRAP, WRAP)).hasMessageContaining("log is no keeper");
    assertThatThrownBy(() -> found("cores: 1", "client_tls: {cert: c, key: k}"))
        .hasMessageContaining("serves no clients");
    assertThatThrownBy(
            () ->
                found("cores: 1", "share_wrap: [{name: v, command: [a]}, {name: v, command: [b]}]"))
        .hasMessageContaining("a name of its own");
  }

  private ClusterFolder found(String ofLog, String ofKeepers) throws IOException {
    var yaml = new StringBuilder("client_tls: {cert: c, key: k}\nnodes:\n");
    yaml.append(
        "  - {name: log, host: 127.0.0.1, zone: a, roles: [log, key-shard, controller], %s}\n"
            .formatted(ofLog));
    for (int n = 1; n <= 4; n++) {
      yaml.append(
          "  - {name: keeper-%1$d, host: 127.0.0.1, port: 10%1$d0, zone: z%1$d, roles: [keeper], %2$s}\n"
              .formatted(n, ofKeepers));
    }
    List<Machine> machines =
        Inventory.read(Files.writeString(scratch.resolve("inventory.yaml"), yaml)).machines(1);
    var folder = new ClusterFolder(scratch.resolve("cluster"));
    folder.found(
        new ClusterSettings("c", 1, 1, true, machines.stream().map(Machine::node).toList()),
        machines,
        null);
    return folder;
  }
}
