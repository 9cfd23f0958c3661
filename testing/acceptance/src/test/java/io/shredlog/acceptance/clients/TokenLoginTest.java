package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.PlainJWT;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;
import org.apache.kafka.common.security.oauthbearer.internals.secured.BasicOAuthBearerToken;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** OAUTHBEARER, with a real issuer and with one that signs anything. */
class TokenLoginTest extends LoginCluster {
  private static final int HOUR = 3600;
  private static final String MODULE =
      "sasl.jaas.config=" + SECURITY + "oauthbearer.OAuthBearerLoginModule required ";

  /** Gives the Java client a test's token for each login, unchecked. */
  public static final class Tokens implements AuthenticateCallbackHandler {
    private Supplier<?> tokens;

    @Override
    public void configure(
        Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> jaas) {
      tokens = (Supplier<?>) settings.get("tokens");
    }

    @Override
    public void handle(Callback[] callbacks) {
      if (callbacks[0] instanceof OAuthBearerTokenCallback wanted) {
        wanted.token(
            new BasicOAuthBearerToken(
                (String) tokens.get(), Set.of(), Long.MAX_VALUE, "client", null));
      }
    }

    @Override
    public void close() {}
  }

  @BeforeAll
  static void addUser() {
    addWriter("billing");
  }

  @Test
  void aStockClientGetsItsTokenFromARealIssuer() throws Exception {
    var command = List.of("node", Program.CLIENTS.resolve("issuer.js").toString());
    try (var issuer = new Program(cluster.scratch(), command, Map.of(), List.of())) {
      String url = issuer.awaitLines(1).getFirst();
      trust(url);
      System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", url + "/token");

      assertWrites(
          account("billing", "")
              .producer(
                  "sasl.mechanism=OAUTHBEARER",
                  "sasl.oauthbearer.token.endpoint.url=" + url + "/token",
                  "sasl.login.callback.handler.class="
                      + SECURITY
                      + "oauthbearer.OAuthBearerLoginCallbackHandler",
                  MODULE + "clientId=\"billing\" clientSecret=\"secret\";"));
    }
  }

  @Test
  void librdkafkaAndKafkajsLogInByAnIssuerWithAPrivateCertificate() {
    shell(
        """
        for name in issuer other; do
          openssl req -x509 -newkey rsa:2048 -nodes -keyout $name.key -out $name.crt \\
            -subj /CN=issuer -addext subjectAltName=IP:127.0.0.1
        done
        cat issuer.key issuer.crt >issuer.pem
        """);
    Path scratch = cluster.scratch();
    var command = List.of("node", Program.CLIENTS + "/issuer.js", scratch + "/issuer.pem");
    try (var issuer = new Program(scratch, command, Map.of(), List.of())) {
      String url = issuer.awaitLines(1).getFirst();
      assertThatThrownBy(() -> trust(url)).hasMessageContaining("can't get the keys");
      assertThatThrownBy(() -> trust(url, "--ca", scratch + "/other.crt"))
          .hasMessageContaining("can't get the keys");
      trust(url, "--ca", scratch + "/issuer.crt");
      String answer =
          shell(
              "curl -sf --noproxy '*' --cacert issuer.crt -u billing:secret -d grant_type=client_credentials "
                  + url
                  + "/token; echo");
      var settings = account("billing", "unused").environment();
      settings.put("TOKEN", JsonMapper.shared().readTree(answer).get("access_token").asString());

      for (var client : List.of(StockClient.CONFLUENT_KAFKA, StockClient.KAFKAJS)) {
        try (var writer =
            new Program(
                scratch,
                client.script("produce", "none", "notes"),
                settings,
                List.of("k\thello"))) {
          assertThat(writer.awaitExit()).as(writer::errors).isZero();
        }
      }
    }
  }

  @Test
  void wrongAndExpiredTokensAreRefused() throws Exception {
    try (var issuer = new OwnIssuer();
        var forger = new OwnIssuer()) {
      trust(issuer.url());
      assertWrites(producer(() -> issuer.sign(issuer.claims("billing", HOUR))));

      for (String token :
          List.of(
              "nonsense",
              new PlainJWT(issuer.claims("billing", HOUR).build()).serialize(),
              forger.sign(issuer.claims("billing", HOUR)),
              forger.sign(forger.claims("billing", HOUR)),
              issuer.sign(issuer.claims("billing", -1)),
              issuer.sign(
                  issuer.claims("billing", HOUR).claim("exp", null).serializeNullClaims(true)),
              issuer.sign(issuer.claims("billing", HOUR).claim("exp", null)),
              issuer.sign(
                  issuer
                      .claims("billing", 2 * HOUR)
                      .claim("nbf", Instant.now().getEpochSecond() + HOUR)),
              issuer.sign(issuer.claims("billing", HOUR).audience("mail")),
              issuer.sign(issuer.claims("stranger", HOUR)),
              issuer.sign(issuer.claims("admin", HOUR)))) {
        assertShutOut(producer(() -> token));
      }
    }
  }

  @Test
  void aConnectionOutlivesItsTokenOnlyByRenewingIt() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      var only = new ConcurrentHashMap<String, String>();
      var stale =
          producer(
              () -> only.computeIfAbsent("billing", user -> issuer.sign(issuer.claims(user, 8))),
              Map.of("request.timeout.ms", 4000, "delivery.timeout.ms", 5000));
      send(stale);
      try (var renewing = producer(() -> issuer.sign(issuer.claims("billing", 8)))) {
        send(renewing);

        Thread.sleep(Duration.ofSeconds(8));

        send(renewing);
        assertThat(renewing.metrics().values())
            .anyMatch(
                one ->
                    one.metricName().name().equals("successful-reauthentication-total")
                        && (double) one.metricValue() > 0);
        // A producer that has metadata keeps trying to log in, until its event times out.
        assertFails(stale, TimeoutException.class);
      }
    }
  }

  @Test
  void aNewKeyWorksAtOnceAndAWithdrawnKeyOrARemovedIssuerEndsOpenConnections() throws Exception {
    String name;
    String fresh;
    try (var issuer = new OwnIssuer()) {
      name = trust(issuer.url());
      String old = issuer.sign(issuer.claims("billing", HOUR));
      assertWrites(producer(() -> old));
      List<Wire> before = logInAtEachNode(old);

      issuer.replaceKey();
      fresh = issuer.sign(issuer.claims("billing", HOUR));

      assertWrites(producer(() -> fresh));
      trust(issuer.url());
      assertEachDenied(before);
      assertShutOut(producer(() -> old));
    }
    assertWrites(producer(() -> fresh));
    List<Wire> whileItIsAway = logInAtEachNode(fresh);
    cluster.shredlog().run("auth", "remove", name, "--yes");
    assertEachDenied(whileItIsAway);
    assertShutOut(producer(() -> fresh));
  }

  @Test
  void anIssuerThatIsMisnamedUnencryptedOrAwayIsNotAdded() throws Exception {
    String url;
    try (var issuer = new OwnIssuer()) {
      url = issuer.url();
      assertThatThrownBy(() -> trust(url + "/")).hasMessageContaining("calls itself");
      assertThatThrownBy(() -> trust(url.replace("127.0.0.1", "localhost")))
          .hasMessageContaining("https://");
    }
    assertThatThrownBy(() -> trust(url)).hasMessageContaining("can't get the keys");
  }

  @Test
  void theLastKeyCanBeWithdrawn() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      String old = issuer.sign(issuer.claims("billing", HOUR));
      assertWrites(producer(() -> old));
      List<Wire> open = logInAtEachNode(old);

      issuer.publish(_ -> "{\"keys\":[]}");
      trust(issuer.url());

      assertEachDenied(open);

      assertShutOut(producer(() -> old));
      issuer.publish("{\"keys\":[%s]}"::formatted);
      assertWrites(producer(() -> issuer.sign(issuer.claims("billing", HOUR))));
    }
  }

  @Test
  void aKeyThatCannotBeReadHidesNoOther() throws Exception {
    try (var issuer = new OwnIssuer()) {
      issuer.publish(
          "{\"keys\":[{\"kty\":\"EC\",\"crv\":\"BP-256\",\"x\":\"AA\",\"y\":\"AA\"},null,%s]}"
              ::formatted);
      trust(issuer.url());

      assertWrites(producer(() -> issuer.sign(issuer.claims("billing", HOUR))));
    }
  }

  @Test
  void everyNewKeyOfOneIdWorksOnTheFirstConnection() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      for (int change = 0; change < 3; change++) {
        issuer.replaceKeyButNotItsId();
        try (var producer = producer(() -> issuer.sign(issuer.claims("billing", HOUR)))) {
          send(producer);
          assertThat(producer.metrics().values())
              .filteredOn(one -> one.metricName().name().equals("connection-close-total"))
              .extracting(one -> (double) one.metricValue())
              .containsExactly(0.0);
        }
      }
    }
  }

  @Test
  void aTokenMayHaveHintsThatItsKeyLacksAndSeveralAudiences() throws Exception {
    addWriter("shipping");
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url(), "--user", "billing");
      cluster
          .shredlog()
          .run(
              "auth",
              "add",
              "oidc",
              "--issuer",
              issuer.url(),
              "--audience",
              "logs",
              "--user",
              "shipping");
      var hinted =
          new JWSHeader.Builder(JWSAlgorithm.ES256)
              .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]));

      for (String user : List.of("billing", "shipping")) {
        String token =
            issuer.sign(hinted, issuer.claims(user, HOUR).audience(List.of("kafka", "logs")));
        assertWrites(producer(() -> token));
      }
    }
  }

  @Test
  void aTokensClientStandsForItsAudienceOnlyIfItHasNoneAndTheOperatorSaysSo() throws Exception {
    try (var issuer = new OwnIssuer()) {
      String name = trust(issuer.url());
      var claims = issuer.claims("billing", HOUR).claim("client_id", "kafka");
      String forAnother = issuer.sign(claims.audience("mail"));
      String bare = issuer.sign(claims.audience((String) null));
      String ofAnother = issuer.sign(claims.claim("client_id", "mail"));
      String ofNobody = issuer.sign(claims.claim("client_id", null));

      assertShutOut(producer(() -> bare));

      var added =
          cluster
              .shredlog()
              .json("auth", "add", "oidc", "--issuer", issuer.url(), "--client-id", "kafka");
      assertWrites(producer(() -> bare));
      Stream.of(forAnother, ofAnother, ofNobody).forEach(one -> assertShutOut(producer(() -> one)));
      cluster.shredlog().run("auth", "remove", name, "--yes");
      cluster.shredlog().run("auth", "remove", added.get("name").asString(), "--yes");
    }
  }

  @Test
  void anIssuerThatForbidsDiscoveryIsFollowedAtItsKeysUrl() throws Exception {
    try (var issuer = new OwnIssuer()) {
      issuer.forbidDiscovery();
      assertThatThrownBy(() -> trust(issuer.url())).hasMessageContaining("--keys-url");
      String name = trust(issuer.url(), "--keys-url", issuer.url() + "/keys");

      issuer.replaceKey();
      assertWrites(producer(() -> issuer.sign(issuer.claims("billing", HOUR))));
      cluster.shredlog().run("auth", "remove", name, "--yes");
    }
  }

  @Test
  void keysFromAFileHoldUntilAnotherFileIsGiven() throws Exception {
    String named = "kubernetes/serviceaccount";
    Path file = cluster.scratch().resolve("keys.json");
    try (var issuer = new OwnIssuer()) {
      Files.writeString(file, "-----BEGIN PUBLIC KEY-----");
      assertThatThrownBy(() -> trust(named, "--keys-file", file.toString()))
          .hasMessageContaining("not a JWK set");
      Files.writeString(file, "\uFEFF" + issuer.keySet() + "\r\n");
      trust(named, "--keys-file", file.toString());
      String early = issuer.sign(issuer.claims("billing", HOUR).issuer(named));
      issuer.replaceKey();
      String late = issuer.sign(issuer.claims("billing", HOUR).issuer(named));
      assertWrites(producer(() -> early));
      assertShutOut(producer(() -> late));

      Files.writeString(file, issuer.keySet());
      trust(named, "--keys-file", file.toString());
      assertWrites(producer(() -> late));
      assertShutOut(producer(() -> early));
    }
  }

  @Test
  void aNodeAsksTheIssuerBeforeItFirstTrustsAStoredKey() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      String old = issuer.sign(issuer.claims("billing", HOUR));
      issuer.replaceKey();

      assertShutOut(producer(() -> old));
    }
  }

  @Test
  void aTokenThatCameBeforeItsKeyWorksOnceThatIsPublished() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      issuer.publish(_ -> "{\"keys\":[]}");
      issuer.replaceKey();
      String early = issuer.sign(issuer.claims("billing", HOUR));
      assertShutOut(producer(() -> early));

      issuer.publish("{\"keys\":[%s]}"::formatted);

      assertWrites(producer(() -> early));
    }
  }

  /** As kafka-python sends it. */
  @Test
  void aBareTokenWaitsForItsNewKey() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      issuer.replaceKey();
      String hello =
          "n,,\1auth=Bearer %s\1\1".formatted(issuer.sign(issuer.claims("billing", HOUR)));

      try (var wire = wireTo(0)) {
        wire.call(new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"), 0);
        assertThat(wire.exchange(hello.getBytes(StandardCharsets.UTF_8))).isPresent();
        assertThat(wire.call(new MetadataRequestData(), 4)).isPresent();
      }
    }
  }

  @Test
  void anySubjectCanBeAUserAndNoOtherPassesForIt() throws Exception {
    try (var issuer = new OwnIssuer()) {
      trust(issuer.url());
      for (String subject :
          List.of(
              "system:serviceaccount:shop:billing",
              "spiffe://shop/billing",
              "_auth0|a+b \"c\\d\" <e>'%s$(f)")) {
        addWriter(subject);
        assertWrites(producer(() -> issuer.sign(issuer.claims(subject, HOUR))));
        assertShutOut(producer(() -> issuer.sign(issuer.claims(subject + " ", HOUR))));
        assertThat(cluster.shredlog().run("user", "list").out()).contains(subject);
      }
    }
    for (String name :
        List.of("bill*", " billing", "billing ", "a\nb", "", "the cluster", "n".repeat(256))) {
      assertThat(cluster.shredlog().attempt("user", "add", name).err()).contains("A user's name");
    }
  }

  @Test
  void anIssuerThatStaysAwayRaisesAnAlarm() throws Exception {
    String url;
    try (var issuer = new OwnIssuer()) {
      url = issuer.url();
      trust(url);
    }

    Program.await(
        () -> cluster.shredlog().attempt("alarms").text().contains("fetch the keys of " + url),
        () -> "work-failing");
  }

  private static String trust(String url, String... more) {
    var command = Stream.of("auth", "add", "oidc", "--issuer", url, "--audience", "kafka");
    return cluster
        .shredlog()
        .json(Stream.concat(command, Stream.of(more)).toArray())
        .get("name")
        .asString();
  }

  /** A stock producer may still be opening a spare connection, whose login would then fail. */
  private static List<Wire> logInAtEachNode(String token) throws Exception {
    byte[] hello = "n,,\1auth=Bearer %s\1\1".formatted(token).getBytes(StandardCharsets.UTF_8);
    List<Wire> wires = List.of(wireTo(0), wireTo(1), wireTo(2));
    for (Wire wire : wires) {
      wire.call(new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"), 0);
      assertThat(wire.exchange(hello)).isPresent();
      assertThat(append(wire)).isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
    }
    return wires;
  }

  private static void assertEachDenied(List<Wire> wires) throws Exception {
    for (Wire wire : wires) {
      try (wire) {
        assertThat(append(wire)).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
      }
    }
  }

  private static Errors append(Wire wire) throws Exception {
    var batch =
        MemoryRecords.withRecords(
            Compression.NONE, new SimpleRecord(System.currentTimeMillis(), new byte[1]));
    var partition = new ProduceRequestData.PartitionProduceData().setRecords(batch);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("notes")
                .setPartitionData(List.of(partition)));
    return wire.call(request, 7).orElseThrow().errorCounts().keySet().iterator().next();
  }

  private static KafkaProducer<String, String> producer(Supplier<String> tokens) {
    return producer(tokens, Map.of());
  }

  private static KafkaProducer<String, String> producer(
      Supplier<String> tokens, Map<String, ?> more) {
    Properties settings =
        account("client", "")
            .java(
                "sasl.mechanism=OAUTHBEARER",
                "sasl.client.callback.handler.class=" + Tokens.class.getName(),
                MODULE + "unsecuredLoginStringClaim_sub=\"unused\";");
    settings.putAll(more);
    settings.put("tokens", tokens);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }
}
