package io.shredlog.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.DiskScan;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

/** Backups of real processes, restored by the commands that an operator would use. */
class RestoreTest {
  @Test
  void erasuresReachADrillWhetherTheyComeBeforeItOrWhileItRunsOrIsFrozen() throws Exception {
    try (var cluster = Clusters.start()) {
      Diary.create(cluster).write("ada", "ben", "cat", "dan").commit(2);
      Path backup = cluster.scratch().resolve("backup");
      cluster.shredlog().run("backup", "create", backup);
      assertThat(new DiskScan("-wrote").findsAny(backup)).isFalse();
      cluster.shredlog().run("erase", "ada", "--yes");

      try (var drill = cluster.restore(backup)) {
        var restored = new Diary(drill.bootstrap());
        assertThat(restored.texts()).containsExactly("null", "ben-wrote", "cat-wrote", "dan-wrote");
        assertThat(restored.committed()).isEqualTo(2);

        cluster.shredlog().run("erase", "ben", "--yes");
        assertThat(restored.texts()).containsExactly("null", "null", "cat-wrote", "dan-wrote");

        drill.nodes().forEach(Server::freeze);
        cluster.shredlog().run("erase", "cat", "--yes");
        drill.nodes().forEach(Server::thaw);
        assertThat(restored.texts()).containsExactly("null", "null", "null", "dan-wrote");

        assertThatThrownBy(() -> restored.write("dan")).isInstanceOf(ExecutionException.class);
      }
    }
  }

  @Test
  void aTakeoverReplacesAClusterWhoseLogNodesAreAllLost() throws Exception {
    try (var old = Clusters.start()) {
      Diary diary = Diary.create(old).write("ada", "ben", "cat");
      Path backup = old.scratch().resolve("backup");
      old.shredlog().run("backup", "create", backup);
      diary.write("dan");
      old.shredlog()
          .run(
              "consumer",
              "set",
              "screen",
              "--stream",
              "diary",
              "--reads",
              "open",
              "--start",
              "latest");
      assertThat(positionOf(old, "screen", 0)).isEqualTo(4);
      old.shredlog().run("erase", "ada", "--yes");
      Server.killTogether(old.nodes());

      try (var heir = old.restore(backup)) {
        assertThat(heir.shredlog().attempt("backup", "restore", backup, "--takeover").err())
            .contains("--yes");
        Shredlog wavering = heir.shredlog().typing("yes\nno\n");
        assertThat(wavering.attempt("backup", "restore", backup, "--takeover").text())
            .contains("The old cluster is fenced for ever")
            .doesNotContain("Nothing was changed");
        heir.shredlog().run("backup", "restore", backup, "--takeover", "--yes");

        Diary restored = new Diary(heir.bootstrap()).write("ada", "dan");
        // Where it began lies between the backup's events and the new ones.
        assertThat(positionOf(heir, "screen", 0)).isEqualTo(4);
        var copies = heir.shredlog().json("copy", "list");
        assertThat(copies.size()).isEqualTo(1);
        heir.shredlog().run("copy", "write-off", copies.get(0).get("id").asString(), "--yes");
        heir.shredlog().run("erase", "ben", "--yes", "--timeout", 60);
        assertThat(restored.texts())
            .containsExactly("null", "null", "cat-wrote", "null", "dan-wrote");
        assertThat(heir.shredlog().json("erasure", "show", "ben").get("has_key").asBoolean())
            .isFalse();
        heir.shredlog().run("backup", "create", backup);
        heir.shredlog().run("backup", "verify", backup);
      }
    }
  }

  @Test
  void groupsWaitWhileADrillIsClosedAndHaveTheBackupsOffsetsAfterItsTakeover() throws Exception {
    try (var old = Clusters.start()) {
      Diary.create(old).write("ada", "ben", "cat").commit(1);
      Path backup = old.scratch().resolve("backup");
      old.shredlog().run("backup", "create", backup);
      old.shredlog().run("stream", "alter", "diary", "--partitions", 3, "--yes");

      try (var heir = old.restore(backup);
          var admin = Admin.create(Map.of("bootstrap.servers", heir.bootstrap()))) {
        new Diary(heir.bootstrap()).commit(3);
        var tried = Map.of(new TopicPartition("diary", 0), new OffsetAndMetadata(3));
        admin.alterConsumerGroupOffsets("rehearsal", tried).all().get();

        old.keepers().forEach(Server::freeze);
        Thread.sleep(Duration.ofSeconds(4));
        var briefly = new ListConsumerGroupOffsetsOptions().timeoutMs(2000);
        var asked = admin.listConsumerGroupOffsets("biographers", briefly).all();
        assertThatThrownBy(asked::get).hasCauseInstanceOf(TimeoutException.class);
        old.keepers().forEach(Server::thaw);
        heir.shredlog().run("backup", "restore", backup, "--takeover", "--yes");

        assertThat(new Diary(heir.bootstrap()).committed()).isEqualTo(1);
        assertThat(
                admin.listConsumerGroupOffsets("rehearsal").partitionsToOffsetAndMetadata().get())
            .isEmpty();
        // Its commits in the later partition are lost, so its client must not choose.
        assertThat(positionOf(heir, "biographers", 2)).isEqualTo(0);
      }
    }
  }

  @Test
  void afterATakeoverTheKeepersAreAdoptedAndThenCanBeEmptiedOrReplaced() throws Exception {
    try (var old = Clusters.start()) {
      Diary.create(old).write("ada", "ben");
      Path backup = old.scratch().resolve("backup");
      old.shredlog().run("backup", "create", backup);
      Server.killTogether(old.nodes());

      try (var heir = old.restore(backup);
          AutoCloseable _ = () -> heir.shredlog().run("local", "stop", heir.folder())) {
        Shredlog shredlog = heir.shredlog();
        Object[] adopt = {"keeper", "adopt", heir.folder(), "--from", old.folder()};
        assertRefused(shredlog.attempt(adopt), "drill");
        shredlog.run("backup", "restore", backup, "--takeover", "--yes");
        shredlog.run(adopt);
        shredlog.run("local", "stop", old.folder());
        Folders.delete(old.folder().resolve("keeper-1"));
        shredlog.run("local", "start", heir.folder());

        shredlog.run(
            "node",
            "add",
            heir.folder(),
            "spare",
            "--roles",
            "keeper",
            "--port",
            LocalCluster.freePorts());
        shredlog.run("local", "start", heir.folder());
        shredlog.run("keeper", "replace", "keeper-2", "--with", "spare", "--yes");
        shredlog.run("erase", "ada", "--yes", "--until", "key-destroyed", "--timeout", 60);

        assertThat(new Diary(heir.bootstrap()).texts()).containsExactly("null", "ben-wrote");
        assertThat(shredlog.json("keeper", "status").get("keepers").findValuesAsString("name"))
            .containsExactly("keeper-1", "keeper-3", "keeper-4", "spare");
      }
    }
  }

  @Test
  void badBackupsAreRefusedByNameAndLeaveNothingBehind() throws Exception {
    try (var cluster = Clusters.start()) {
      Diary.create(cluster).write("ada");
      Shredlog shredlog = cluster.shredlog();
      Path backup = cluster.scratch().resolve("backup");
      Path drill = cluster.scratch().resolve("drill");
      Object[] restore = {"local", "restore", backup, drill, "--port", LocalCluster.freePorts()};
      assertRefused(shredlog.attempt(restore), "no finished backup");

      Path notAFolder = Files.createFile(cluster.scratch().resolve("file"));
      assertRefused(shredlog.attempt("backup", "create", notAFolder, "--full"), "Can't write");
      assertThat(shredlog.json("backup", "list").get(0).get("state").asString())
          .isEqualTo("revoked");

      String id = shredlog.json("backup", "create", backup).get("id").asString();
      Path chunk;
      try (var chunks = Files.list(backup.resolve("chunks"))) {
        chunk = chunks.findFirst().orElseThrow();
      }
      byte[] whole = Files.readAllBytes(chunk);
      Files.write(chunk, new byte[whole.length]);
      assertRefused(shredlog.attempt("backup", "verify", backup), chunk + " is damaged");
      assertRefused(shredlog.attempt(restore), chunk + " is damaged");
      assertThat(drill).doesNotExist();

      Files.write(chunk, whole);
      shredlog.run("backup", "verify", backup);
      shredlog.run("backup", "revoke", id, "--yes");
      try {
        assertRefused(shredlog.attempt(restore), id + " has been revoked");
        assertThat(Server.in(drill)).allMatch(server -> server.process().isEmpty());
      } finally {
        shredlog.attempt("local", "stop", drill);
      }
    }
  }

  /** Negative if the group has none. */
  private static long positionOf(LocalCluster cluster, String group, int partition) {
    var diary = new TopicPartition("diary", partition);
    try (var consumer =
        new Connection(cluster.bootstrap(), "diary").consumer(group, Map.of("group.id", group))) {
      OffsetAndMetadata position = consumer.committed(Set.of(diary)).get(diary);
      return position == null ? -1 : position.offset();
    }
  }

  private static void assertRefused(Shredlog.Result result, String cause) {
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.err()).contains(cause).doesNotContain("\tat ");
  }
}
