package io.shredlog.kafka.logins;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.shredlog.cluster.SimCluster;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.kafka.wire.Issuers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenTimesTest {
  /** No URL, so that nothing is fetched. */
  private static final String ISSUER = "issuer";

  @ParameterizedTest
  @ValueSource(ints = {-30, 30})
  void oneWrongClockNeitherEndsATokenNorProlongsIt(int days) throws JOSEException {
    var world = new SimWorld(1);
    var cluster = new SimCluster<>(world, node -> new TrustedIssuers(node, () -> true));
    ECKey key = new ECKeyGenerator(Curve.P_256).generate();
    var keys = new TreeMap<>(Map.of("key", key.toPublicJWK().toJSONString()));
    var issuer =
        new TokenIssuer(
            "sso",
            ISSUER,
            "kafka",
            "sub",
            null,
            List.of("admin"),
            keys,
            null,
            false,
            false,
            null,
            null);
    world.await(
        cluster.context(1).metadata().update(tx -> tx.put(TokenIssuer.TABLE, "sso", issuer)));
    cluster.machine(1).jumpWallClock(Duration.ofDays(days));
    world.runFor(Duration.ofSeconds(10));

    assertThat(isInDate(cluster.services(1), token(key, 3600))).isTrue();
    assertThat(isInDate(cluster.services(1), token(key, -3600))).isFalse();
  }

  private static boolean isInDate(TrustedIssuers issuers, String token) {
    try {
      return issuers.byToken(token, System.nanoTime()).isPresent();
    } catch (Issuers.Undecided _) {
      // Only a valid token waits for the node's first look at its issuer's keys.
      return true;
    }
  }

  private static String token(ECKey key, int seconds) throws JOSEException {
    var claims = new JWTClaimsSet.Builder().issuer(ISSUER).audience("kafka").subject("admin");
    claims.claim("exp", SimMachine.TRUE_EPOCH_MILLIS / 1000 + seconds);
    var token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }
}
