package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.acceptance.upgrade.EarlierRelease;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.env.Release;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The previous release bears the rows and members that this one writes before the switch. */
class ImportAcrossReleasesTest {
  @ParameterizedTest
  @CsvSource({"0.4.0, It may have been taken", "0.6.0, It was taken away here"})
  void importsAndRemovalsHoldThroughAnUpgrade(String version, String why) throws Exception {
    try (var cluster =
            LocalCluster.start(EarlierRelease.require(version).launcher(), List.of(), "--secure");
        var kafka = new ApacheKafka(cluster.scratch(), 1);
        var source = kafka.account("admin").admin()) {
      Shredlog old = cluster.shredlog();
      var current = Clusters.through(cluster, 1);
      String from = " --from " + kafka.account("").bootstrap();
      var all = new ResourcePattern(ResourceType.TOPIC, "*", PatternType.LITERAL);
      source
          .createAcls(
              Stream.of("User:ANONYMOUS", "User:ads", "User:mail")
                  .map(
                      user ->
                          new AclBinding(
                              all,
                              new AccessControlEntry(
                                  user, "*", AclOperation.ALL, AclPermissionType.ALLOW)))
                  .toList())
          .all()
          .get();
      ApacheKafka.create(source, new NewTopic("orders", 1, (short) 1));
      run(old, "user add ads", "user add mail");

      var first = new Server(cluster.folder().resolve("node-1"));
      Path copy = cluster.scratch().resolve("node-1-before");
      first.kill();
      Folders.copy(first.folder(), copy);
      // A release that upgrades live does so on one node, and goes back.
      Shredlog tried = version.equals(Release.PREVIOUS.version()) ? current : old;
      tried.run("local", "start", cluster.folder());
      String importing = "stream import --match *" + from;
      // An old node may make the stream, so the second run is what surely writes this build's rows.
      run(
          tried,
          importing,
          importing,
          "grant mail read,open --stream orders",
          "consumer set mail --stream orders --reads open",
          "consumer remove mail --stream orders");

      first.kill();
      Folders.delete(first.folder());
      Files.move(copy, first.folder());
      old.run("local", "start", cluster.folder());
      Importing.write(kafka.account("w"), "orders", 0, 5);
      awaitChecked(old, "orders");
      ApacheKafka.create(source, new NewTopic("later", 1, (short) 1));
      Importing.write(kafka.account("w"), "later", 0, 5);

      awaitChecked(old, "later");
      run(
          old,
          "revoke mail read --stream orders",
          "grant ads read,open --stream orders",
          "consumer set ads --stream orders --reads open",
          "consumer remove ads --stream orders");

      Server.killTogether(cluster.servers());
      current.run("local", "start", cluster.folder());
      assertThat(run(current, "stream import --acls --match *" + from))
          .contains(
              "ads read,open on stream orders: " + why, "mail read,open on stream orders: " + why);
      assertThat(current.json("consumer", "list", "--stream", "orders")).isEmpty();
      assertThat(run(current, "stream promote --match * --yes")).contains("'(later|orders)'");
      ImportingByPattern.deleteAt(source, "orders");
      Supplier<Shredlog.Result> finish =
          () -> current.attempt("stream", "import-finish", "--match", "orders");
      Program.await(() -> finish.get().exitCode() == 0, () -> finish.get().text());
      assertThat(run(current, "copy list"))
          .contains("topic 'later'")
          .doesNotContain("topic 'orders'");
    }
  }

  /** Gives what the last printed. */
  private static String run(Shredlog shredlog, String... commands) {
    return Stream.of(commands)
        .map(line -> shredlog.run((Object[]) line.split(" ")).text())
        .toList()
        .getLast();
  }

  private static void awaitChecked(Shredlog shredlog, String stream) {
    Program.await(
        () ->
            shredlog.attempt("stream", "import-status", stream).exitCode() == 0
                && shredlog
                        .json("stream", "import-status", stream)
                        .path("offsets_behind")
                        .asLong(-1)
                    == 0,
        () -> shredlog.attempt("stream", "import-status", stream).text());
  }
}
