package io.shredlog.kafka.logins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.access.IssuerRoutes;
import io.shredlog.cluster.access.UserAdmin;
import io.shredlog.cluster.access.UserRoutes;
import io.shredlog.cluster.access.Users;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Futures;
import io.shredlog.envsim.SimWorld;
import io.shredlog.kafka.wire.Issuers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a token makes its bearer on the admin API, and that it makes them nobody else. */
class OperatorTokensTest {
  private static final String ISSUER = "https://issuer.invalid";

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<TrustedIssuers> cluster =
      new SimCluster<>(
          world,
          ClusterSettings.local("sim", 3, 4, 9092, true),
          node -> new TrustedIssuers(node, () -> true));
  private final NodeContext node = cluster.context(1);
  private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();
  private volatile ECKey published = key;
  private HttpServer web;

  OperatorTokensTest() throws JOSEException {
    UserAdmin.serve(node.admin(), node, _ -> Futures.done());
    world.runFor(Duration.ofSeconds(10));
    call(UserRoutes.ADD, new UserRoutes.Wanted("billing"));
    call(UserRoutes.GRANT, new UserRoutes.Change("group:ops", List.of(Grant.ADMIN), null, null));
    call(UserRoutes.GRANT, new UserRoutes.Change("group:dpo", List.of(Grant.ERASE), null, null));
    trust("kafka", null, "*");
    trust("people", new TokenIssuer.AdminApi("groups", null), "*", "group:ops");
    trust("anyone", new TokenIssuer.AdminApi("groups", null), "*", "group:o*");
    trust("officers", new TokenIssuer.AdminApi("groups", null), "group:dpo");
    trust("robots", new TokenIssuer.AdminApi(null, null), "*");
  }

  @Test
  void aPersonHasTheGrantsOfThoseGroupsThatHerIssuerMayName() throws JOSEException {
    var groups = List.of("ops", "chess", "dpo");
    assertThat(operator(token("people", "ada", groups))).contains("ada · group:dpo · group:ops");
    assertThat(operator(token("officers", "ada", groups))).contains("ada · group:dpo");
    assertThat(operator(token("people", "ada", "dpo"))).contains("ada · group:dpo");

    var access = Users.access(node.metadata());
    assertThat(access.allows("ada · group:dpo · group:ops", Grant.ADMIN, null)).isTrue();
    assertThat(access.allows("admin · group:dpo", Grant.ADMIN, null)).isFalse();
    assertThat(access.allows("admin · group:dpo", Grant.ERASE, null)).isTrue();
  }

  @Test
  void oneWithNoGrantedGroupOrWithAGroupInHerNameIsToldSo() {
    assertThatThrownBy(() -> operator(token("people", "admin", List.of("chess"))))
        .hasMessageContaining("No group of admin");
    assertThatThrownBy(() -> operator(token("people", "ada", null)))
        .hasMessageContaining("lists no groups");
    assertThatThrownBy(() -> operator(token("people", "ada · group:ops", List.of("dpo"))))
        .hasMessageContaining("--user-claim");
  }

  @Test
  void withNoGroupsClaimATokenNamesAUserButNoAdministratorOrGroup() throws JOSEException {
    assertThat(operator(token("robots", "billing", null))).contains("billing");
    assertThat(operator(token("robots", "admin", null))).isEmpty();
    assertThat(operator(token("robots", "group:dpo", null))).isEmpty();
  }

  @Test
  void kafkasIssuersAndTheAdminApisAreApart() throws JOSEException {
    assertThat(isKafkaLogin(token("kafka", "billing", null))).isTrue();
    assertThat(isKafkaLogin(token("robots", "billing", null))).isFalse();
    assertThat(isKafkaLogin(token("kafka", "group:dpo", null))).isFalse();
    assertThat(operator(token("kafka", "billing", List.of("ops")))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noAudienceIsTrustedForBothKafkaAndTheAdminApi(boolean adminApiFirst) {
    cluster.services(1).start();
    add("shredlog", "sub", adminApiFirst);
    add("shredlog", "sub", adminApiFirst);

    assertThatThrownBy(() -> add("shredlog", "sub", !adminApiFirst))
        .hasMessageContaining("already takes those tokens");
  }

  @Test
  void anAddressThatIsNotVerifiedNamesNoUser() throws JOSEException {
    cluster.services(1).start();
    add("builds", "email", true);
    var claims = claims("builds", "eve", null).claim("email", "billing");

    assertThat(operator(signed(claims))).contains("billing");
    assertThatThrownBy(() -> operator(signed(claims.claim("email_verified", false))))
        .hasMessageContaining("unverified");
  }

  @Test
  void aPersonsTokenThatAnotherClientGotIsRefused() throws JOSEException {
    var claims = claims("people", "ada", "ops").audience(List.of("kafka", "people"));

    assertThat(operator(signed(claims.claim("azp", "people")))).isPresent();
    assertThatThrownBy(() -> operator(signed(claims.claim("azp", "wiki"))))
        .hasMessageContaining("another client");
  }

  @ParameterizedTest
  @ValueSource(strings = {"people", "robots"})
  void aTokenForTwoTrustedAudiencesIsItsOwnClients(String client) throws JOSEException {
    var claims = claims(client, "billing", "ops").audience(List.of("people", "robots"));

    assertThat(operator(signed(claims.claim("azp", client)))).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"azp", "client_id", "cid", "appid"})
  void anotherClientsTokenIsRefusedWhereverItNamesThatClient(String claim) throws JOSEException {
    for (String audience : List.of("people", "robots")) {
      var claims = claims(audience, "billing", "ops");

      assertThat(operator(signed(claims.claim(claim, audience)))).isPresent();
      assertThatThrownBy(() -> operator(signed(claims.claim(claim, "wiki"))))
          .hasMessageContaining("another client");
    }
    assertThat(operator(signed(claims("robots", "billing", null).claim(claim, "billing"))))
        .contains("billing");
    assertThat(isKafkaLogin(signed(claims("kafka", "billing", null).claim(claim, "wiki"))))
        .isTrue();
  }

  @Test
  void aPersonsTokenThatCouldBeAnyClientsIsRefused() throws JOSEException {
    var header = new JWSHeader.Builder(JWSAlgorithm.ES256).type(new JOSEObjectType("at+jwt"));
    var forAccess = new SignedJWT(header.build(), claims("people", "ada", "ops").build());
    forAccess.sign(new ECDSASigner(key));
    String shared = signed(claims("people", "ada", "ops").audience(List.of("wiki", "people")));

    for (String token : List.of(forAccess.serialize(), shared)) {
      assertThatThrownBy(() -> operator(token)).hasMessageContaining("Send the ID token");
    }
  }

  @Test
  void anAddressThatIsNotVerifiedNamesNoKafkaUserEither() throws JOSEException {
    cluster.services(1).start();
    add("clients", "email", false);
    var claims = claims("clients", "eve", null).claim("email", "billing");

    assertThat(isKafkaLogin(signed(claims))).isTrue();
    assertThat(isKafkaLogin(signed(claims.claim("email_verified", false)))).isFalse();
  }

  @Test
  void aGroupOfAdministratorsMustBeNamedInFull() throws JOSEException {
    assertThat(operator(token("anyone", "ada", List.of("ops", "dpo")))).contains("ada · group:dpo");
    assertThatThrownBy(() -> operator(token("anyone", "ada", "ops")))
        .hasMessageContaining("may not name group:ops");
  }

  @Test
  void keysThatCouldNotBeFetchedForADayNameNobodyUntilTheyAre() throws Exception {
    String name = addPublished();
    published = null;
    world.runFor(Duration.ofSeconds(70));
    String token = token("jobs", "billing", null);
    assertThat(isKafkaLogin(token)).isTrue();

    TokenIssuer failing = node.metadata().image().get(TokenIssuer.TABLE, name);
    long dayBefore = failing.unreachableSinceMillis() - TokenIssuer.KEYS_LAST.toMillis();
    world.await(node.metadata().update(failing.unreachableSince(dayBefore)::saveIn));
    assertThatThrownBy(() -> isKafkaLogin(token)).hasMessageContaining("can't get the keys");

    published = key;
    world.runFor(Duration.ofSeconds(15));
    assertThat(isKafkaLogin(token)).isTrue();
  }

  @Test
  void withNoControllerANodeGoesByTheKeysThatItHasFetched() throws Exception {
    addPublished();
    assertThat(isKafkaLogin(token("jobs", "billing", null))).isTrue();
    List.of(2, 3).forEach(id -> cluster.machine(id).kill());
    published = new ECKeyGenerator(Curve.P_256).generate();
    world.runFor(Duration.ofSeconds(70));

    String withdrawn = token("jobs", "billing", null);
    var fresh =
        new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims("jobs", "billing", null).build());
    fresh.sign(new ECDSASigner(published));
    assertThat(isKafkaLogin(fresh.serialize())).isTrue();
    assertThat(isKafkaLogin(withdrawn)).isFalse();
  }

  /** Trusts an issuer that serves {@link #published}, and fails while there is none. */
  private String addPublished() throws IOException {
    web = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    web.createContext(
        "/",
        exchange -> {
          try (exchange) {
            ECKey now = published;
            exchange.sendResponseHeaders(now == null ? 503 : 200, 0);
            String keys = now == null ? "" : new JWKSet(now.toPublicJWK()).toString();
            exchange.getResponseBody().write(keys.getBytes(StandardCharsets.UTF_8));
          }
        });
    web.start();
    List.of(1, 2, 3).forEach(id -> cluster.services(id).start());
    String url = "http://127.0.0.1:" + web.getAddress().getPort();
    var asked =
        new IssuerRoutes.Oidc(ISSUER, "jobs", null, null, null, url, null, null, null, null, null);
    return world.await(node.admin().call("admin", IssuerRoutes.ADD_OIDC, asked)).name();
  }

  @AfterEach
  void stopTheIssuer() {
    if (web != null) {
      web.stop(0);
    }
  }

  @Test
  void aTokenWhoseHeaderIsNullIsNobodys() {
    String token = Base64URL.encode("null") + ".e30.AA";

    assertThat(operator(token)).isEmpty();
    assertThat(isKafkaLogin(token)).isFalse();
  }

  @Test
  void anExpiredTokenOrAnotherAudiencesIsNobodys() throws JOSEException {
    assertThat(operator(token("elsewhere", "ada", List.of("ops")))).isEmpty();
    String token = token("people", "ada", List.of("ops"));
    world.runFor(Duration.ofSeconds(61));

    assertThat(operator(token)).isEmpty();
  }

  @Test
  void aGroupGetsNoSecretsAndIsNotTheLastAdministrator() {
    assertThatThrownBy(() -> call(UserRoutes.RESET, new UserRoutes.Wanted("group:ops")))
        .hasMessageContaining("A group has no password");
    assertThatThrownBy(() -> call(UserRoutes.ADD, new UserRoutes.Wanted("group:new")))
        .hasMessageContaining("A group has no password");
    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new UserRoutes.Named("admin")))
        .hasMessageContaining("last administrator");
  }

  @Test
  void aChangeFailsOnceItsAuthorsGroupHasLostTheGrant() {
    call(UserRoutes.REMOVE, new UserRoutes.Named("group:ops"));
    var late = node.admin().call("ada · group:ops", UserRoutes.ADD, new UserRoutes.Wanted("eve"));

    assertThatThrownBy(() -> world.await(late)).hasMessageContaining("no longer an administrator");
  }

  private Optional<String> operator(String token) {
    long came = System.nanoTime();
    return decided(() -> cluster.services(1).operatorOf(token, came));
  }

  private boolean isKafkaLogin(String token) {
    long came = System.nanoTime();
    return decided(() -> cluster.services(1).byToken(token, came)).isPresent();
  }

  private <T> T decided(Supplier<T> check) {
    try {
      return check.get();
    } catch (Issuers.Undecided undecided) {
      world.await(undecided.answered());
      return check.get();
    }
  }

  private <Q, R> void call(Route<Q, R> route, Q request) {
    world.await(node.admin().call("admin", route, request));
  }

  private void trust(String audience, TokenIssuer.AdminApi adminApi, String... users) {
    var keys = new TreeMap<>(Map.of("key", key.toPublicJWK().toJSONString()));
    var issuer =
        new TokenIssuer(
            audience,
            ISSUER,
            audience,
            "sub",
            null,
            List.of(users),
            keys,
            null,
            true,
            false,
            adminApi,
            null);
    world.await(node.metadata().update(tx -> tx.put(TokenIssuer.TABLE, audience, issuer)));
  }

  private void add(String audience, String userClaim, boolean adminApi) {
    String keys = new JWKSet(key.toPublicJWK()).toString();
    call(
        IssuerRoutes.ADD_OIDC,
        new IssuerRoutes.Oidc(
            ISSUER, audience, userClaim, null, null, null, keys, null, adminApi, null, null));
  }

  private String token(String audience, String subject, Object groups) throws JOSEException {
    return signed(claims(audience, subject, groups));
  }

  private JWTClaimsSet.Builder claims(String audience, String subject, Object groups) {
    return new JWTClaimsSet.Builder()
        .issuer(ISSUER)
        .audience(audience)
        .subject(subject)
        .claim("groups", groups)
        .expirationTime(Date.from(Instant.ofEpochMilli(node.time().bestGuess() + 60_000)));
  }

  private String signed(JWTClaimsSet.Builder claims) throws JOSEException {
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }
}
