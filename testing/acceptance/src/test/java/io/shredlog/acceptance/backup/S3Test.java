package io.shredlog.acceptance.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Shredlog;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Backs up to a real S3 server, SeaweedFS, which the test runs on loopback. */
class S3Test {
  private static final String WEED = System.getenv().getOrDefault("SHREDLOG_WEED", "weed");
  private static final String PLACE = "s3://backups/quayside";
  private static final String USERS =
      """
      {"identities": [{"name": "operator", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "operator", "secretKey": "right"}]}]}
      """;

  private final int port = LocalCluster.freePorts();

  @Test
  void aBackupInS3IsContinuedVerifiedAndRestored() throws Exception {
    assumeTrue(
        Shredlog.execute("sh", "-c", "command -v \"$0\"", WEED).exitCode() == 0,
        "SeaweedFS is not installed. Put `weed` on the PATH, or name it in SHREDLOG_WEED.");
    try (var cluster = Clusters.start()) {
      Process server = startServer(Files.createDirectory(cluster.scratch().resolve("s3")));
      Path drill = cluster.scratch().resolve("drill");
      try {
        Diary diary = Diary.create(cluster).write("ada", "ben");
        Shredlog shredlog = withCredentials(cluster, "right");
        Time.within(
            Duration.ofSeconds(90),
            () -> shredlog.attempt("backup", "create", PLACE, "--full").exitCode() == 0);
        diary.write("cat");
        var second = shredlog.json("backup", "create", PLACE);
        assertThat(second.get("new_bytes").asLong()).isLessThan(second.get("bytes").asLong());
        var third = shredlog.json("backup", "create", PLACE, "--trust-store");
        assertThat(third.get("new_bytes").asLong()).isLessThan(third.get("bytes").asLong());
        shredlog.run("backup", "verify", PLACE);
        shredlog.run("erase", "ada", "--yes");

        var restored =
            shredlog.json("local", "restore", PLACE, drill, "--port", LocalCluster.freePorts());

        assertThat(new Diary(restored.get("bootstrap").asString()).texts())
            .containsExactly("null", "ben-wrote", "cat-wrote");
        assertThat(withCredentials(cluster, "wrong").attempt("backup", "verify", PLACE).err())
            .contains("credentials");
      } finally {
        cluster.shredlog().attempt("local", "stop", drill);
        server.destroyForcibly().waitFor();
      }
    }
  }

  private Shredlog withCredentials(LocalCluster cluster, String secret) {
    return cluster
        .shredlog()
        .behind(
            List.of(
                "env",
                "AWS_ENDPOINT_URL=http://127.0.0.1:" + port,
                "AWS_ACCESS_KEY_ID=operator",
                "AWS_SECRET_ACCESS_KEY=" + secret));
  }

  /** The server makes a bucket when an administrator first writes to it. */
  private Process startServer(Path folder) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                WEED,
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=16",
                "-volume.max=30",
                "-s3.port.iceberg=0",
                "-dir=" + folder,
                "-s3.config=" + Files.writeString(folder.resolve("users.json"), USERS)));
    int next = port;
    for (String part : List.of("s3", "master", "volume", "filer")) {
      command.add("-%s.port=%d".formatted(part, next++));
      command.add("-%s.port.grpc=%d".formatted(part, next++));
    }
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("server.log").toFile())
        .start();
  }
}
