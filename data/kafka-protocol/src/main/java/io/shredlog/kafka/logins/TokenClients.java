package io.shredlog.kafka.logins;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.shredlog.env.Refusal;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other applications' tokens off the admin API. An issuer may list its audience in the tokens
 * that it gives to them, and they could then act as whoever had signed in there.
 */
final class TokenClients {
  /** Where OpenID Connect, RFC 9068, Okta and Entra name the client that got a token. */
  private static final List<String> CLAIMS = List.of("azp", "client_id", "cid", "appid");

  private TokenClients() {}

  /** A person's token must be the audience's own. A program's may also be one about its client. */
  static void requireOwn(TokenIssuer issuer, SignedJWT token, boolean ofPerson)
      throws ParseException {
    JWTClaimsSet claims = token.getJWTClaimsSet();
    var own = new ArrayList<@Nullable Object>(List.of(issuer.audience()));
    if (!ofPerson) {
      own.add(claims.getSubject());
      own.add(claims.getClaim(issuer.userClaim()));
    }
    List<Object> clients =
        CLAIMS.stream().flatMap(name -> Stream.ofNullable(claims.getClaim(name))).toList();
    if (!own.containsAll(clients)) {
      throw Refusal.denied(
          "The token was given to another client than '%s'. Sign in with that one%s."
              .formatted(
                  issuer.audience(),
                  ofPerson
                      ? ""
                      : ", or have the issuer's --user-claim name the client, as `azp` does"));
    }
    boolean forAccess =
        String.valueOf(token.getHeader().getType()).toLowerCase(Locale.ROOT).endsWith("at+jwt");
    if (ofPerson && clients.isEmpty() && (forAccess || claims.getAudience().size() > 1)) {
      throw Refusal.denied(
          "The token may have been given to another client. Send the ID token of '%s'."
              .formatted(issuer.audience()));
    }
  }
}
