package io.shredlog.kafka.logins;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.SignOn;
import io.shredlog.kafka.wire.Peer;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An OpenID Connect issuer, whose signed tokens for one audience log in the user that a claim
 * gives.
 *
 * @param ca the authority of its HTTPS certificate, in PEM, if that is a private one
 * @param keys its public keys as JWKs, by thumbprint and id, so that logins go on while it is away
 * @param keysUrl where they are published, if that is not to be discovered
 * @param keysGiven whether an operator gave them, so that they are never fetched
 * @param byClient whether its tokens have no audience, and {@code audience} is their client's id
 * @param adminApi present if its tokens are for the admin API, and so not for Kafka
 * @param unreachableSinceMillis present while its keys can't be fetched, from release 0.7.0
 */
record TokenIssuer(
    String name,
    String url,
    String audience,
    String userClaim,
    @Nullable String ca,
    List<String> users,
    SortedMap<String, String> keys,
    @Nullable String keysUrl,
    boolean keysGiven,
    boolean byClient,
    @Nullable AdminApi adminApi,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long unreachableSinceMillis)
    implements Issuer {
  /** How long keys are trusted that can't be fetched again, and so may have been withdrawn. */
  static final Duration KEYS_LAST = Duration.ofDays(1);

  /** By name. */
  static final Table<TokenIssuer> TABLE = Table.lasting("token-issuers", TokenIssuer.class);

  /**
   * @param groupsClaim if present, a token gives the grants of its groups, and not a user's
   * @param signOn absent if the issuer publishes no way to get a token
   */
  record AdminApi(@Nullable String groupsClaim, @Nullable SignOn signOn) {
    String description() {
      return ", for the admin API" + (groupsClaim == null ? "" : ", with groups in " + groupsClaim);
    }
  }

  private static final Set<JWSAlgorithm> ALGORITHMS =
      Stream.of(JWSAlgorithm.Family.RSA, JWSAlgorithm.Family.EC)
          .flatMap(Set::stream)
          .collect(Collectors.toUnmodifiableSet());

  @Override
  public String description() {
    String source =
        keysGiven
            ? ", with keys from a file"
            : keysUrl == null ? "" : ", with keys from " + keysUrl;
    return "tokens from %s %s %s, by %s%s%s"
        .formatted(
            url,
            byClient ? "with no audience, of the client" : "for",
            audience,
            userClaim,
            source,
            adminApi == null ? "" : adminApi.description());
  }

  /** An access token of Amazon Cognito has no audience, and names only the client that got it. */
  boolean isAudienceOf(JWTClaimsSet claims) {
    return url.equals(claims.getIssuer())
        && (byClient
            ? !claims.getClaims().containsKey("aud")
                && audience.equals(claims.getClaim("client_id"))
            : claims.getAudience().contains(audience));
  }

  /** A login rests on the key that signed its token, and on the claim that named its user. */
  private boolean upholds(@Nullable TokenIssuer now, String key) {
    return now != null && now.keys.containsKey(key) && now.userClaim.equals(userClaim);
  }

  /** Its bearer could have typed a colleague's address. */
  boolean isUnverified(JWTClaimsSet claims) {
    return userClaim.equals("email")
        && "false".equalsIgnoreCase(String.valueOf(claims.getClaim("email_verified")));
  }

  boolean keysHaveLapsed(LongSupplier nowMillis) {
    return unreachableSinceMillis != null
        && nowMillis.getAsLong() - unreachableSinceMillis >= KEYS_LAST.toMillis();
  }

  TokenIssuer withKeys(SortedMap<String, String> latest) {
    return with(latest, null);
  }

  TokenIssuer unreachableSince(long millis) {
    return with(keys, millis);
  }

  /** Whether it has the same keys, from the same place. */
  boolean hasKeysOf(TokenIssuer other) {
    return keys.equals(other.keys)
        && keysGiven == other.keysGiven
        && Objects.equals(keysUrl, other.keysUrl);
  }

  TokenIssuer with(SortedMap<String, String> latest, @Nullable Long since) {
    return new TokenIssuer(
        name, url, audience, userClaim, ca, users, latest, keysUrl, keysGiven, byClient, adminApi,
        since);
  }

  /**
   * For a token that it {@link #isAudienceOf}. Gives nothing if none of its keys signed that, and
   * throws if one did but it is not valid.
   */
  Optional<Peer.Vouched> vouch(
      SignedJWT token, long nowMillis, Supplier<@Nullable TokenIssuer> latest)
      throws ParseException, BadJWTException {
    var processor = new DefaultJWTProcessor<SecurityContext>();
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(null, Set.of("exp")) {
          @Override
          protected Date currentTime() {
            return Date.from(Instant.ofEpochMilli(nowMillis));
          }
        });
    for (var key : keys.entrySet()) {
      var selector =
          new JWSVerificationKeySelector<>(
              ALGORITHMS, new ImmutableJWKSet<>(new JWKSet(JWK.parse(key.getValue()))));
      // The selector would demand of the key every hint that the header has.
      processor.setJWSKeySelector(
          (header, context) ->
              selector.selectJWSKeys(
                  new JWSHeader.Builder(header.getAlgorithm()).keyID(header.getKeyID()).build(),
                  context));
      try {
        var expiry = processor.process(token, null).getExpirationTime();
        if (expiry == null) {
          throw new BadJWTException("its expiry is null");
        }
        long until = expiry.toInstant().toEpochMilli();
        return Optional.of(
            new Peer.Vouched(name, () -> upholds(latest.get(), key.getKey()), until));
      } catch (BadJWTException wrongClaims) {
        throw wrongClaims;
      } catch (BadJOSEException | JOSEException _) {
        // Another key may have signed it.
      }
    }
    return Optional.empty();
  }

  void saveIn(MetadataEdit tx) {
    tx.put(TABLE, name, this);
  }

  static void remove(MetadataEdit tx, String name) {
    tx.delete(TABLE, name);
  }
}
