package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Refusal;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompanyCertificateFilesTest {
  private static final String MAKE =
      """
      make() {
        openssl req -x509 -nodes -subj /CN=shop.example -keyout key -out cert \
          -addext 'subjectAltName=DNS:*.Shop.example,DNS:10.0.0.2,IP:10.0.0.1,IP:fd00::1' "$@"
      }
      ec='-newkey ec -pkeyopt ec_paramgen_curve:P-256'
      make $ec
      chain() {
        for name in root mid; do
          openssl req -x509 -nodes $ec -subj /CN=$name -keyout $name.key -out $name $signer
          signer="-CA $name -CAkey $name.key"
        done
        make $ec $signer
      }
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "a.shop.example, true",
    "10.0.0.1, cat cert >>key; cp key cert",
    "fd00:0::1, openssl ec -in key -out old; mv old key; chmod 640 key"
  })
  void aRightOneIsRead(String host, String change) throws Exception {
    assertThat(after(change, host).read().chain()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat mid root >>cert",
        "unset signer; own=$ec; ec=\"${ec%P-256}brainpoolP256r1\"; chain; make $own $signer; cat mid root >>cert",
        "openssl x509 -in mid -trustout >>cert; cat root >>cert",
        "cat mid >>cert; openssl x509 -in root -key root.key -days 0 >>cert; sleep 1",
        "printf %s \"$(cat cert)\" \"$(cat mid)\" \"$(cat root)\" >all; mv all cert",
        "cat mid root >>cert; sed -i '1s/^/\\xef\\xbb\\xbf/; s/$/\\r/' cert key"
      })
  void aChainIsReadWholeHoweverItWasSaved(String change) throws Exception {
    assertThat(after("chain; " + change, "10.0.0.1").read().chain()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "shop.example | true | names lack shop.example",
        "a.b.shop.example | true | names lack",
        "10.0.0.2 | true | names lack",
        "10.0.0.1 | rm key | key is missing",
        "10.0.0.1 | chmod 644 key | chmod 600",
        "10.0.0.1 | : >cert | no certificate",
        "10.0.0.1 | truncate -s 300 cert | not whole PEM",
        "10.0.0.1 | cp cert old; make $ec; mv old cert | not the key",
        "10.0.0.1 | openssl genrsa -out key 2048 | not the key",
        "10.0.0.1 | openssl pkey -in key -aes128 -passout pass:word -out new; mv new key | unencrypted",
        "10.0.0.1 | chain; cat root mid >>cert | CN=shop.example must be followed by its issuer, CN=mid",
        "10.0.0.1 | chain; cat cert cert mid >all; mv all cert | must be followed by its issuer",
        "10.0.0.1 | chain; cp cert first; cp key first.key; unset signer; chain; cat first mid >cert; cp first.key key | CN=mid with another key",
        "10.0.0.1 | chain; openssl req -new -key mid.key -subj /CN=mid -out ask; openssl x509 -req -in ask -CA root -CAkey root.key -days 0 >>cert; sleep 1 | CN=mid expired at",
        "10.0.0.1 | chain; openssl x509 -in mid -outform DER >>cert | DER or UTF-16",
        "10.0.0.1 | chain; iconv -t UTF-16 mid >>cert | DER or UTF-16",
        "10.0.0.1 | chain; openssl crl2pkcs7 -nocrl -certfile mid >>cert | PKCS #7",
        "10.0.0.1 | make -newkey rsa:1024 | 2048 bits",
        "10.0.0.1 | make -newkey ec -pkeyopt ec_paramgen_curve:secp256k1 | P-256",
        "10.0.0.1 | make -newkey ed25519 | neither RSA nor ECDSA",
        "10.0.0.1 | make $ec -addext extendedKeyUsage=clientAuth | lacks serverAuth",
        "10.0.0.1 | openssl x509 -in cert -key key -days 0 -out new; mv new cert; sleep 1 | it expired at"
      })
  void aWrongOneIsRefusedWithItsCause(String host, String change, String cause) throws Exception {
    assertThatThrownBy(after(change, host)::read)
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aRenewalIsNoticedThoughTheFilesKeepTheirTimes() throws Exception {
    String fixTimes = "touch -d @1 cert key";
    long first = after(fixTimes, "10.0.0.1").stamp();

    assertThat(after(fixTimes, "10.0.0.1").stamp()).isNotEqualTo(first);
  }

  private CompanyCertificate after(String change, String host) throws Exception {
    Process script =
        new ProcessBuilder("sh", "-ec", MAKE + change)
            .directory(folder.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(script.waitFor()).isZero();
    return new CompanyCertificate(folder.resolve("cert"), folder.resolve("key"), host);
  }
}
