package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shredlog.benchmark.operator.Server;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Client certificates, which OpenSSL issues and revokes. */
class CertificateLoginTest extends LoginCluster {
  private static final String YEAR = "-days 365";
  private static final String AS_ASKED = YEAR + " -preserveDN";

  @BeforeAll
  static void trustAnAuthority() {
    found("ours");
    found("other");
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("ours/ca.pem"));
    addWriter("ada");
  }

  @Test
  void oneLogsInItsUserAndPasswordsStillWork() throws Exception {
    Path ada = issue("ours", "/O=Quayside/CN=ada", YEAR);
    String password = cluster.shredlog().json("user", "add", "ben").get("password").asString();

    assertWrites(producer(ada));
    assertThat(
            kcat(
                "security.protocol=SSL",
                "ssl.certificate.location=" + ada,
                "ssl.key.location=" + ada))
        .contains("notes");
    var both =
        account("ben", password).java("ssl.keystore.type=PEM", "ssl.keystore.location=" + ada);
    try (var plain = account("ben", password).admin();
        var certified = Admin.create(both)) {
      assertThat(plain.listTopics().names().get()).isEmpty();
      assertThat(certified.listTopics().names().get()).as("SASL decides").isEmpty();
    }
  }

  @Test
  void oneFromANamesakeOfTheAuthorityOrThatHasExpiredIsRefused() {
    assertShutOut(producer(issue("other", "/CN=ada", YEAR)));
    assertShutOut(
        producer(issue("ours", "/CN=ada", "-startdate 200101000000Z -enddate 200102000000Z")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/CN=admin", "/CN=stranger", "/CN=ada/CN=stranger", "/O=ada"})
  void oneThatNamesAnAdministratorOrNoOneUserGetsNoAnswer(String subject) {
    assertNoAnswer(issue("ours", subject, YEAR));
  }

  @Test
  void aRevocationEndsOpenConnectionsAndOutlastsItsList() throws Exception {
    Path stolen = issue("ours", "/CN=ada", YEAR);
    var open = producer(stolen);
    send(open);
    listRevoking("ours", stolen);
    var forged =
        cluster
            .shredlog()
            .attempt(
                "auth", "add", "mtls", "--ca", file("other/ca.pem"), "--crl", file("ours/crl.pem"));
    cluster
        .shredlog()
        .run("auth", "add", "mtls", "--ca", file("ours/ca.pem"), "--crl", file("ours/crl.pem"));

    assertThat(forged.err()).contains("No certificate in --ca signed");
    assertDenied(open);
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("ours/ca.pem"));
    assertShutOut(producer(stolen));
    assertWrites(producer(issue("ours", "/CN=ada", YEAR)));
  }

  @Test
  void anAuthorityThatMayNameTheAdministratorDoesSoUntilItIsRemoved() throws Exception {
    found("staff");
    String name =
        cluster
            .shredlog()
            .json("auth", "add", "mtls", "--ca", file("staff/ca.pem"), "--user", "admin")
            .get("name")
            .asString();
    var open = producer(issue("staff", "/CN=admin", YEAR));
    send(open);

    cluster.shredlog().run("auth", "remove", name, "--yes");

    assertDenied(open);
    assertShutOut(producer(issue("staff", "/CN=admin", YEAR)));
    assertThat(cluster.shredlog().run("auth", "list").text())
        .contains("CN=Clients")
        .doesNotContain(name);
  }

  @Test
  void anAuthorityIsNotWidenedByAFileThatBeginsOtherwise() {
    found("old");
    found("new");
    shell("cat new/ca.pem old/ca.pem >new-first.pem; cat old/ca.pem new/ca.pem >old-first.pem");
    var shredlog = cluster.shredlog();
    var narrow = shredlog.json("auth", "add", "mtls", "--ca", file("old/ca.pem"), "--user", "cy");
    var before = shredlog.json("auth", "list");

    var refused = shredlog.attempt("auth", "add", "mtls", "--ca", file("new-first.pem"));
    shredlog.run("auth", "add", "mtls", "--ca", file("old-first.pem"));

    assertThat(refused.err()).contains(narrow.get("name").asString(), "already trusts");
    assertThat(shredlog.json("auth", "list")).isEqualTo(before);
  }

  @Test
  void oneFromAnIntermediateHoldsUntilItOrTheIntermediateIsRevoked() throws Exception {
    found("root");
    found("middle");
    shell(
        """
        cd root; printf '[middle]\\nbasicConstraints = critical,CA:true\\n' >>conf
        openssl req -new -key ../middle/ca.key -out request -subj /CN=Middle
        openssl ca -batch -notext -config conf -extensions middle -in request -days 365 >../middle/ca.pem
        cat ca.pem ../middle/ca.pem >both.pem
        """);
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("root/ca.pem"));
    Path stolen = issue("middle", "/CN=ada", YEAR);
    Path kept = issue("middle", "/CN=ada", YEAR);
    shell("tee -a %s %s <middle/ca.pem".formatted(stolen, kept));
    var thief = producer(stolen);
    var owner = producer(kept);
    send(thief);

    revoke("middle", stolen);
    assertDenied(thief);
    send(owner);
    revoke("root", file("middle/ca.pem"));

    assertDenied(owner);
    assertShutOut(producer(kept));
    assertShutOut(producer(issue("middle", "/CN=ada", YEAR)));
  }

  @Test
  void noCertificateThatAClientMakesRenewsAnExpiredAuthority() throws Exception {
    found("lapsed");
    Path ada = issue("lapsed", "/CN=ada", YEAR);
    certify(
        "lapsed",
        "lapsed",
        "/CN=Clients",
        "-startdate 200101000000Z -enddate 200102000000Z",
        "expired.pem");
    certify("other", "lapsed", "/CN=Clients", YEAR, "forged.pem");
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("lapsed/expired.pem"));
    shell(
        "cat %s other/ca.pem >namesake.pem; cat %<s lapsed/forged.pem >same-key.pem"
            .formatted(ada));

    assertShutOut(producer(file("namesake.pem")));
    assertShutOut(producer(file("same-key.pem")));

    shell("cd lapsed; cat expired.pem ca.pem >renewed.pem");
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("lapsed/renewed.pem"));
    assertWrites(producer(ada));
  }

  @Test
  void revokingAnIntermediateSparesItsSuccessorOfTheSameName() throws Exception {
    List.of("top", "retired", "successor").forEach(CertificateLoginTest::found);
    certify("top", "retired", "/CN=Issuing", YEAR, "ca.pem");
    certify("top", "successor", "/CN=Issuing", YEAR, "ca.pem");
    shell("cat top/ca.pem retired/ca.pem successor/ca.pem >three.pem");

    cluster
        .shredlog()
        .run(
            "auth",
            "add",
            "mtls",
            "--ca",
            file("three.pem"),
            "--crl",
            listRevoking("top", file("retired/ca.pem")));

    assertWrites(producer(issue("successor", "/CN=ada", YEAR)));
    assertShutOut(producer(issue("retired", "/CN=ada", YEAR)));
  }

  @Test
  void aRevokedIntermediateIsNotSavedByAFileOfItsOwn() throws Exception {
    List.of("firm", "team").forEach(CertificateLoginTest::found);
    certify("firm", "team", "/CN=Team", YEAR, "ca.pem");
    var shredlog = cluster.shredlog();
    shredlog.run("auth", "add", "mtls", "--ca", file("team/ca.pem"));
    Path ada = issue("team", "/CN=ada", YEAR);
    assertWrites(producer(ada));

    Path list = listRevoking("firm", file("team/ca.pem"));
    shredlog.run("auth", "add", "mtls", "--ca", file("firm/ca.pem"), "--crl", list);

    assertShutOut(producer(ada));
  }

  @Test
  void anAuthorityThatIsDroppedFromAFileLosesItsOpenConnections() throws Exception {
    found("stays");
    found("goes");
    shell("cat stays/ca.pem goes/ca.pem >pair.pem");
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("pair.pem"));
    var kept = producer(issue("stays", "/CN=ada", YEAR));
    var dropped = producer(issue("goes", "/CN=ada", YEAR));
    send(kept);
    send(dropped);

    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("stays/ca.pem"));

    assertWrites(kept);
    assertDenied(dropped);
  }

  @Test
  void oneThatIsMeantForAnotherServiceLogsInNobodyAndHindersNoPassword() {
    shell("openssl req -x509 -newkey rsa:2048 -nodes -keyout host.key -out host.pem -subj /CN=ada");
    String password = cluster.shredlog().json("user", "add", "dee").get("password").asString();
    allowWriting("dee");
    String identity = "ssl.certificate.location=host.pem -X ssl.key.location=host.key";

    assertThat(
            kcat(
                "security.protocol=SASL_SSL",
                "sasl.mechanism=SCRAM-SHA-256",
                "sasl.username=dee",
                "sasl.password=" + password,
                identity))
        .contains("notes");
    assertThatThrownBy(() -> kcat("security.protocol=SSL -m 2", identity))
        .hasMessageContaining("Failed to acquire metadata");
  }

  @Test
  void anIntermediateThatIsDroppedKeepsOnlyTheConnectionsThatCouldLogInAnew() throws Exception {
    List.of("trunk", "branch").forEach(CertificateLoginTest::found);
    certify("trunk", "branch", "/CN=Branch", YEAR, "ca.pem");
    shell("cat trunk/ca.pem branch/ca.pem >tree.pem");
    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("tree.pem"));
    Path alone = issue("branch", "/CN=ada", YEAR);
    shell("cat %s branch/ca.pem >chained.pem".formatted(alone));
    var dropped = producer(alone);
    var chained = producer(file("chained.pem"));
    send(dropped);
    send(chained);

    cluster.shredlog().run("auth", "add", "mtls", "--ca", file("trunk/ca.pem"));

    assertWrites(chained);
    assertDenied(dropped);
  }

  @Test
  void aRevokedSerialNumberStaysWithItsAuthorityInAnyFileAndSparesANamesakes() throws Exception {
    List.of("east", "west", "north").forEach(CertificateLoginTest::found);
    shell(
        "for at in east west; do echo 07 >$at/next; sed -i 's/rand_serial.*/serial = next/' $at/conf; done");
    Path revoked = issue("east", "/CN=ada", YEAR);
    var shredlog = cluster.shredlog();
    shredlog.run("auth", "add", "mtls", "--ca", file("west/ca.pem"));
    var east =
        shredlog.json(
            "auth",
            "add",
            "mtls",
            "--ca",
            file("east/ca.pem"),
            "--crl",
            listRevoking("east", revoked));

    assertWrites(producer(issue("west", "/CN=ada", YEAR)));

    shredlog.run("auth", "remove", east.get("name").asString(), "--yes");
    shell("cat north/ca.pem east/ca.pem >merged.pem");
    shredlog.run("auth", "add", "mtls", "--ca", file("merged.pem"));
    assertShutOut(producer(revoked));
    assertWrites(producer(issue("east", "/CN=ada", YEAR)));
  }

  @Test
  void anEntryThatTakesACertificateOffAListRevokesNothing() throws Exception {
    found("lenient");
    Path ada = issue("lenient", "/CN=ada", YEAR);
    shell(
        """
        cd lenient; openssl ca -config conf -revoke %s -crl_reason removeFromCRL
        openssl ca -config conf -gencrl -crldays 1 -out crl.pem
        """
            .formatted(ada));
    cluster
        .shredlog()
        .run(
            "auth",
            "add",
            "mtls",
            "--ca",
            file("lenient/ca.pem"),
            "--crl",
            file("lenient/crl.pem"));

    assertWrites(producer(ada));
  }

  @Test
  void oneThatHasExpiredHindersNoPassword() throws Exception {
    Path expired = issue("ours", "/CN=ada", "-startdate 200101000000Z -enddate 200102000000Z");
    var eve =
        account("eve", cluster.shredlog().json("user", "add", "eve").get("password").asString());
    allowWriting("eve");

    assertWrites(eve.producer("ssl.keystore.type=PEM", "ssl.keystore.location=" + expired));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/DC=example/DC=corp/CN=Users/CN=ada",
        "/CN=ada/CN=Users/DC=corp",
        "/O=Quayside/CN=ada+UID=7"
      })
  void anAccountInADirectoryGoesByItsOwnName(String subject) throws Exception {
    assertWrites(producer(issue("ours", subject, AS_ASKED)));
  }

  @Test
  void aSubjectWithNoPlainNameGoesByAllOfItWhichNoCommonNamePassesFor() throws Exception {
    addWriter("CN=ada,CN=shop");

    assertWrites(producer(issue("ours", "/CN=shop/CN=ada", AS_ASKED)));
    for (String other :
        List.of(
            "/CN=CN=ada,CN=shop",
            "/CN=stranger/CN=ada",
            "/DC=corp/CN=ada/CN=stranger",
            "/CN=ada+CN=stranger")) {
      assertNoAnswer(issue("ours", other, AS_ASKED));
    }
  }

  @Test
  void aNodeThatMayNotHaveHeardOfAnAuthoritysSuccessorRefusesNobodyForGood() {
    Path unknown = issue("other", "/CN=ada", YEAR);
    assertShutOut(producer(unknown));

    Server.killTogether(cluster.nodes().subList(1, 3));
    try {
      Program.await(
          () -> {
            try (var producer = producer(unknown, "max.block.ms=4000")) {
              return catchThrowable(() -> producer.partitionsFor("notes"))
                  instanceof TimeoutException;
            }
          },
          () -> "the end of final refusals");
    } finally {
      cluster.restart();
    }
  }

  private static void assertNoAnswer(Path identity) {
    try (var producer = producer(identity, "max.block.ms=2000")) {
      assertThatThrownBy(() -> producer.partitionsFor("notes"))
          .isInstanceOf(TimeoutException.class);
    }
  }

  /** Has one authority sign another's key, into a file of that one's. */
  private static void certify(
      String signer, String authority, String subject, String dates, String name) {
    shell(
        """
        cd %1$s; echo 'basicConstraints = critical,CA:true' >extensions
        openssl req -new -key ../%2$s/ca.key -out request -subj %3$s
        openssl ca -batch -notext -config conf -extfile extensions -in request %4$s >../%2$s/%5$s
        """
            .formatted(signer, authority, subject, dates, name));
  }

  private static void revoke(String authority, Path certificate) {
    cluster
        .shredlog()
        .run(
            "auth",
            "add",
            "mtls",
            "--ca",
            file("root/both.pem"),
            "--crl",
            listRevoking(authority, certificate));
  }

  private static Path listRevoking(String authority, Path certificate) {
    shell(
        "cd %s; openssl ca -config conf -revoke %s; openssl ca -config conf -gencrl -crldays 1 -out crl.pem"
            .formatted(authority, certificate));
    return file(authority + "/crl.pem");
  }

  private static Path file(String name) {
    return cluster.scratch().resolve(name);
  }

  private static void found(String authority) {
    shell(
        """
        mkdir %s; cd %<s; touch index; cat >conf
        openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=Clients
        """
            .formatted(authority),
        """
        [ca]
        default_ca = ca
        database = index
        new_certs_dir = .
        certificate = ca.pem
        private_key = ca.key
        default_md = sha256
        rand_serial = yes
        unique_subject = no
        policy = any
        [any]
        organizationName = optional
        commonName = optional
        """);
  }

  /** A file with a new key and its certificate. */
  private static Path issue(String authority, String subject, String dates) {
    return Path.of(
        shell(
            """
        cd %s; file=$(mktemp -p "$PWD")
        openssl req -newkey rsa:2048 -nodes -keyout "$file" -out request -subj %s
        openssl ca -batch -notext -config conf -in request %s >>"$file"
        echo "$file"
        """
                .formatted(authority, subject, dates)));
  }

  private static KafkaProducer<String, String> producer(Path identity) {
    return producer(identity, "acks=all");
  }

  private static KafkaProducer<String, String> producer(Path identity, String setting) {
    return account("client", "")
        .producer(
            "security.protocol=SSL",
            "ssl.keystore.type=PEM",
            "ssl.keystore.location=" + identity,
            setting);
  }
}
