package io.shredlog.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.node.Documents;
import io.shredlog.node.Server;
import io.shredlog.node.admin.AdminServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ClusterFolderTest {
  @TempDir Path path;

  @Test
  void aFolderWhoseProfileWasMovedKeepsItsSecrets() throws IOException {
    ClusterFolder folder = found();
    String secrets = Files.readString(path.resolve("cluster.yaml"));
    Files.delete(folder.profileFile());

    assertThatThrownBy(this::found).hasMessageContaining("already holds");
    assertThat(path.resolve("cluster.yaml")).hasContent(secrets);
  }

  @Test
  void anotherClustersDataIsNotGivenNewSettings() throws IOException {
    Files.createFile(Files.createDirectory(path.resolve("node-2")).resolve(Server.STARTED));

    assertThatThrownBy(this::found).hasMessageContaining("already holds");
  }

  @Test
  void aLocalBorrowerTakesNoIdOfAKeeper() throws IOException {
    ClusterFolder lender = found(ClusterSettings.local("test", 1, 4, 9092, false).numberedFrom(1));

    assertThat(LocalCluster.borrowing(3, 0, 9192, lender).founders())
        .extracting(NodeInfo::id)
        .hasSize(3)
        .doesNotContainAnyElementsOf(lender.keepers().stream().map(NodeInfo::id).toList());
  }

  @Test
  void aNameCanBeRemovedTwice() throws IOException {
    ClusterFolder folder = found();
    String settings = Files.readString(folder.configFile("node-3"));
    folder.markRemoved("node-3");
    Files.writeString(folder.configFile("node-3"), settings);

    folder.markRemoved("node-3");

    assertThat(folder.nodes()).extracting(NodeInfo::name).doesNotContain("node-3");
  }

  @Test
  void severalCommandsCanRemoveNodesAtOnce() throws Exception {
    ClusterFolder folder = found(ClusterSettings.local("test", 9, 4, 9092, true));
    List<NodeInfo> members = folder.nodes().subList(0, 2);
    Callable<List<NodeInfo>> command = () -> folder.keepOnly(members);

    try (var threads = Executors.newFixedThreadPool(8)) {
      for (var kept : threads.invokeAll(Collections.nCopies(8, command))) {
        assertThat(kept.get()).isEqualTo(members);
      }
    }

    assertThat(folder.nodes()).isEqualTo(members);
    assertThat(folder.everyNode()).hasSize(13);
  }

  @Test
  void aRenewalLeavesOutRemovedNodesEvenOnceNoNodeAnswers() throws IOException {
    ClusterFolder folder = found(ClusterSettings.local("test", 3, 4, 9092, true));
    var members = folder.nodes().stream().filter(node -> !node.name().equals("node-3")).toList();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var answers = new AtomicBoolean(true);
    byte[] listed = Documents.JSON.writeValueAsBytes(members);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = answers.get() ? listed : "?".getBytes(UTF_8);
            AdminServer.respond(exchange, 200, "application/json", body);
          }
        });
    node.start();
    Files.writeString(
        folder.profileFile(),
        Files.readString(folder.profileFile())
            .replaceAll(
                "https://127.0.0.1:\\d+", "http://127.0.0.1:" + node.getAddress().getPort()));
    Path removed = path.resolve("config/node-3.pem");
    Path kept = path.resolve("config/node-2.pem");
    String before = Files.readString(removed);

    for (boolean reachable : List.of(true, false)) {
      answers.set(reachable);
      String last = Files.readString(kept);
      assertThat(new CommandLine(new SetupCommands.Renew()).execute(path.toString())).isZero();
      assertThat(Files.readString(kept)).isNotEqualTo(last);
      assertThat(removed).hasContent(before);
    }
    node.stop(0);
  }

  @Test
  void aNewNodeDoesNotGetTheDataOfARemovedNamesake() throws IOException {
    ClusterFolder folder = found();
    Files.createFile(Files.createDirectory(path.resolve("node-3")).resolve("lock"));

    folder.setAsideDataOfNamesake(folder.nodes().getLast());

    assertThat(path.resolve("node-3")).doesNotExist();
    assertThat(path.resolve("node-3.before-3/lock")).exists();
  }

  private ClusterFolder found() throws IOException {
    return found(ClusterSettings.local("test", 3, 4, 9092, false));
  }

  private ClusterFolder found(ClusterSettings settings) throws IOException {
    var folder = new ClusterFolder(path);
    folder.found(
        settings,
        settings.founders().stream()
            .map(node -> new ClusterFolder.Machine(node, "../" + node.name(), 0, 1, 0))
            .toList(),
        null);
    return folder;
  }
}
