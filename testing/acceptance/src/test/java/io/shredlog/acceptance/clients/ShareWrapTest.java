package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.operator.LocalCluster;
import io.shredlog.benchmark.operator.Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The wrappers that the package has: with a real Vault, with SoftHSM, and with a mock of AWS. */
class ShareWrapTest {
  private static final Path TOOLS = Program.ROOT.resolve("testing/acceptance/.kms/bin");

  private final int port = LocalCluster.freePorts();
  @TempDir Path home;

  @Test
  void aRunningClusterTakesWrappersAndOutlivesTheirRotationAndOutage() throws Exception {
    assumeTrue(Files.exists(TOOLS), "Vault is not installed. See install-tools.");
    try (var _ =
            start(
                "exec vault server -dev -dev-no-store-token -dev-root-token-id=$VAULT_TOKEN"
                    + " -dev-listen-address=127.0.0.1:"
                    + port);
        var _ = start("exec moto_server -H 127.0.0.1 -p " + (port + 5));
        var cluster = Clusters.start("--secure")) {
      String publicKey = cluster.shredlog().run("erasure", "public-key").out();
      List<String> spares = makeKeys();
      Server first = cluster.keepers().getFirst();

      first.kill();
      wrap(cluster, first, wrapper("vault", "wrap-vault", "nowhere/keepers"));
      assertThatThrownBy(cluster::restart)
          .hasMessageContainingAll("The wrapper `vault` failed", "nowhere/encrypt/keepers");

      for (int i = 0; i < 4; i++) {
        Server keeper = cluster.keepers().get(i);
        keeper.process().ifPresent(_ -> keeper.kill());
        // One keeper has only Vault, which the end of the test needs.
        String spare = i == 3 ? "" : "," + spares.get(i % 2);
        wrap(cluster, keeper, wrapper("vault", "wrap-vault", "transit/keepers") + spare);
        cluster.restart();
      }
      awaitStatus(cluster, "vault, hsm at", "vault, aws at", "second wrapper");

      run("vault write -f transit/keys/keepers/rotate");
      cluster.shredlog().run("keeper", "rewrap");
      run(
          """
          vault write transit/keys/keepers/config min_decryption_version=2 min_encryption_version=2
          vault write transit/keys/keepers/trim min_available_version=2
          vault operator seal
          """);
      assertThat(cluster.shredlog().attempt("keeper", "rewrap").err()).contains("Vault is sealed");
      assertThat(cluster.shredlog().attempt("alarms").out()).contains("kms-failing");
      cluster.shredlog().run("erase", "ada", "--ref", "T-1", "--yes");

      Server.killTogether(cluster.keepers());
      var restarted = CompletableFuture.runAsync(cluster::restart);
      Path log = cluster.folder().resolve("logs/" + cluster.keepers().getLast().name() + ".log");
      Program.await(() -> read(log).contains("shares are intact"), () -> read(log));
      awaitStatus(cluster, "vault, hsm at", "vault, aws at", "is open");
      run("vault operator unseal $(sed -n 's/^Unseal Key: //p' program*.out)");
      restarted.join();

      cluster.shredlog().run("erase", "ben", "--ref", "T-2", "--yes");
      assertThat(cluster.shredlog().run("erasure", "public-key").out()).isEqualTo(publicKey);
    }
  }

  /** Gives the settings of the wrappers other than Vault's. */
  private List<String> makeKeys() {
    String module = "/usr/lib/softhsm/libsofthsm2.so";
    run(
        """
        until vault secrets enable transit; do sleep 1; done
        vault write -f transit/keys/keepers
        mkdir tokens; echo "directories.tokendir = $PWD/tokens" >$SOFTHSM2_CONF; echo 1234 >pin
        softhsm2-util --init-token --free --label keepers --pin 1234 --so-pin 5678
        pkcs11-tool --module %s --token-label keepers --login --pin 1234 --keygen --key-type AES:32 --id 01 --sensitive
        """
            .formatted(module));
    String endpoint = environment().get("AWS_ENDPOINT_URL");
    String key =
        run(
            "until aws --endpoint-url %s kms create-key --query KeyMetadata.Arn --output text; do sleep 1; done"
                .formatted(endpoint));
    return List.of(
        wrapper("hsm", "wrap-pkcs11", module, "keepers", "01", home.resolve("pin").toString()),
        wrapper("aws", "wrap-aws", key, "--endpoint-url", endpoint));
  }

  /** No tool looks for a host, a credential or a metadata service that isn't named here. */
  private Map<String, String> environment() {
    return Map.ofEntries(
        Map.entry("PATH", TOOLS + ":/usr/bin:/bin:" + Clusters.PACKAGE.resolve("bin")),
        Map.entry("HOME", home.toString()),
        Map.entry("VAULT_ADDR", "http://127.0.0.1:" + port),
        Map.entry("VAULT_TOKEN", "made-up"),
        Map.entry("VAULT_MAX_RETRIES", "0"),
        Map.entry("SNOWFLAKE_DISABLE_PLATFORM_DETECTION", "true"),
        Map.entry("SOFTHSM2_CONF", home.resolve("softhsm.conf").toString()),
        Map.entry("AWS_ENDPOINT_URL", "http://127.0.0.1:" + (port + 5)),
        Map.entry("AWS_DEFAULT_REGION", "us-east-1"),
        Map.entry("AWS_ACCESS_KEY_ID", "made-up"),
        Map.entry("AWS_SECRET_ACCESS_KEY", "made-up"),
        Map.entry("AWS_EC2_METADATA_DISABLED", "true"));
  }

  private List<String> inEnvironment(String... command) {
    var settings = environment().entrySet().stream().map(e -> e.getKey() + "=" + e.getValue());
    return Stream.of(Stream.of("env", "-i"), settings, Stream.of(command)).flatMap(s -> s).toList();
  }

  private String wrapper(String name, String... command) {
    return JsonMapper.shared()
        .writeValueAsString(Map.of("name", name, "command", inEnvironment(command)));
  }

  private static void wrap(LocalCluster cluster, Server keeper, String wrappers)
      throws IOException {
    Path file = cluster.folder().resolve("config/" + keeper.name() + ".yaml");
    String rest = read(file).replaceAll("(?m)^share_wrap:.*\n", "");
    Files.writeString(file, rest + "share_wrap: [" + wrappers + "]\n");
  }

  private static void awaitStatus(LocalCluster cluster, String... words) {
    Supplier<String> status = () -> cluster.shredlog().attempt("keeper", "status").text();
    Program.await(() -> Stream.of(words).allMatch(status.get()::contains), status);
  }

  private Program start(String script) {
    return new Program(home, inEnvironment("sh", "-ec", "cd\n" + script), Map.of(), List.of());
  }

  private String run(String script) {
    try (var program = start(script)) {
      return String.join("\n", program.succeed().lines());
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
