package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.shredlog.benchmark.operator.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The package's wrappers by themselves, with SoftHSM and with a mock of AWS. */
class WrapScriptsTest {
  private static final Path TOOLS = Program.ROOT.resolve("testing/acceptance/.kms/bin");

  private static final String HSM =
      """
      export SOFTHSM2_CONF=$PWD/softhsm.conf
      module=/usr/lib/softhsm/libsofthsm2.so
      mkdir tokens; echo "directories.tokendir = $PWD/tokens" >softhsm.conf; echo 1234 >pin
      tool() { pkcs11-tool --module $module --login --pin 1234 --id 01 "$@"; }
      key_in() { tool --slot $1 --keygen --key-type AES:32 --sensitive >&2; }
      token() {
        slot=$(softhsm2-util --init-token --free --label $1 --pin 1234 --so-pin 5678 | grep -o '[0-9]*$' | tail -1)
        key_in $slot
      }
      hsm() { wrap-pkcs11 $module $1 01 pin $2; }
      """;

  @TempDir Path home;

  @Test
  void aLabelNamesOnlyTheTokenThatHasItWhole() {
    assertThat(
            run(
                HSM
                    + """
                    token keepers-spare
                    hsm keepers wrap <key 2>&1 >wrapped || true
                    token keepers
                    hsm keepers wrap <key >wrapped
                    softhsm2-util --delete-token --token keepers-spare
                    hsm keepers unwrap <wrapped | cmp key && echo opened
                    """))
        .contains("Exactly one token must have the label 'keepers'", "opened");
  }

  @Test
  void whatAnEarlierReleaseWrappedUnderALongerLabelStillOpens() {
    assertThat(
            run(
                HSM
                    + """
                    token keeper-10
                    tool --token-label keeper-1 --encrypt -m AES-CBC --iv $(printf %032d 0) <key >wrapped
                    hsm keeper-1 unwrap <wrapped | cmp key && echo opened
                    """))
        .contains("opened");
  }

  @Test
  void aPinFromWindowsWorksAndTwoKeysWithOneIdAreRefused() {
    assertThat(
            run(
                HSM
                    + """
                    token keepers
                    printf '\\357\\273\\2771234\\r\\n' >pin
                    hsm keepers wrap <key >wrapped
                    hsm keepers unwrap <wrapped | cmp key && echo opened
                    key_in $slot
                    hsm keepers wrap <key 2>&1 >wrapped || true
                    """))
        .contains("opened", "Several keys of the token");
  }

  @Test
  void theHistoryOfAwsGetsNoKeyAndOneThatHasAnyIsNamed() {
    assumeTrue(Files.exists(TOOLS), "moto is not installed. See install-tools.");
    String script =
        """
        export AWS_ENDPOINT_URL=http://127.0.0.1:@port@ AWS_DEFAULT_REGION=us-east-1
        export AWS_ACCESS_KEY_ID=made-up AWS_SECRET_ACCESS_KEY=made-up AWS_EC2_METADATA_DISABLED=true
        moto_server -H 127.0.0.1 -p @port@ >moto.log 2>&1 &
        trap "kill $!" EXIT
        until id=$(aws kms create-key --query KeyMetadata.Arn --output text); do sleep 1; done
        mkdir -p .aws; printf '[default]\\ncli_history = enabled\\n' >.aws/config
        wrap-aws $id wrap <key >wrapped
        wrap-aws $id unwrap <wrapped | cmp key && echo opened
        grep -rqF "$(base64 <key)" .aws || echo "no key was kept"
        aws kms encrypt --key-id $id --encryption-context shredlog=shares --plaintext fileb://key
        wrap-aws $id wrap <key 2>&1 >wrapped || true
        """;

    assertThat(run(script.replace("@port@", "" + LocalCluster.freePorts())))
        .contains("opened", "no key was kept", "history/history.db* and every copy");
  }

  /** No tool looks for a host, a credential or a metadata service that the script doesn't name. */
  private String run(String script) {
    Path wrappers = Program.ROOT.resolve("apps/distribution/src/bin");
    List<String> command =
        List.of(
            "env",
            "-i",
            "HOME=" + home,
            "PATH=" + TOOLS + ":/usr/bin:/bin:" + wrappers,
            "bash",
            "-ec",
            "cd; head -c 32 /dev/urandom >key\n" + script);
    try (var program = new Program(home, command, Map.of(), List.of())) {
      return String.join("\n", program.succeed().lines());
    }
  }
}
