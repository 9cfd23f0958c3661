package io.shredlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.node.LayoutRules;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdvertiseTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "kafka.test,kafka.test,9092",
    "kafka.test:443,kafka.test,443",
    "[fd00::1]:9,fd00::1,9"
  })
  void thePortIsOptional(String address, String host, int port) throws IOException {
    assertThat(read("roles: [log], advertise: '" + address + "'").forClients())
        .isEqualTo(InetSocketAddress.createUnresolved(host, port));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "0.0.0.0", "[::]:9", "a:0", "a:70000", "SSL://a:1", "fd00::1", "a:1,b:2"})
  void whatNoClientCouldReachIsRefused(String address) {
    assertThatThrownBy(() -> read("roles: [log], advertise: '" + address + "'"))
        .hasMessageContaining("HOST:PORT");
  }

  @Test
  void soAreOneAddressForTwoNodesAKeepersAndATakenReadyPort() throws IOException {
    var two =
        ClusterSettings.local("c", 2, 0, 9092, true).founders().stream()
            .map(node -> node.advertising("kafka.test:9"))
            .toList();

    assertThatThrownBy(() -> LayoutRules.checkDistinct(two)).hasMessageContaining("advertised");
    assertThatThrownBy(() -> read("roles: [keeper], advertise: a"))
        .hasMessageContaining("serves no clients");
    assertThatThrownBy(() -> read("roles: [keeper], ready_port: 9093"))
        .hasMessageContaining("ready port");
  }

  private NodeInfo read(String keys) throws IOException {
    String yaml = "nodes: [{name: a, host: a, zone: a, " + keys + "}]";
    NodeInfo node =
        Inventory.read(Files.writeString(folder.resolve("inventory.yaml"), yaml))
            .machines(1)
            .getFirst()
            .node();
    LayoutRules.checkNode(new ClusterSettings("c", 1, 1, true, List.of(node)), node);
    return node;
  }
}
