package io.shredlog.kafka.logins;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.Operators;
import io.shredlog.cluster.access.SignOn;
import io.shredlog.cluster.access.User;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.wire.Issuers;
import io.shredlog.kafka.wire.Peer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs clients in by the issuers in this node's metadata, and says if a login lasts. Thread-safe.
 */
public final class TrustedIssuers implements Issuers {
  private static final Logger LOG = LoggerFactory.getLogger(TrustedIssuers.class);

  private final NodeContext node;
  private final BooleanSupplier isCurrent;
  private final LoneCertificates lone;
  private final ClientTrust trust;
  private final SigningKeys keys;

  /** {@code isCurrent} says whether this node is sure to have heard of every issuer. */
  public TrustedIssuers(NodeContext node, BooleanSupplier isCurrent) {
    this.node = node;
    this.lone = new LoneCertificates(node.env().clock());
    this.trust = new ClientTrust(node.metadata(), node.time());
    this.isCurrent = isCurrent;
    this.keys = new SigningKeys(node);
  }

  /** Serves the admin routes, and follows the issuers' keys. */
  public void start() {
    new IssuerAdmin(node, keys).serve();
    keys.start();
  }

  /** For the TLS handshake, in which a client learns that its certificate is refused. */
  public X509TrustManager trust() {
    return new HandshakeTrust(trust, one -> isCurrent.getAsBoolean() && lone.has(one));
  }

  @Override
  public boolean takesCertificates() {
    return node.metadata().image().sizeOf(CertificateIssuer.TABLE) > 0;
  }

  @Override
  public boolean takesTokens() {
    return node.metadata().image().all(TokenIssuer.TABLE).stream()
        .anyMatch(issuer -> issuer.adminApi() == null);
  }

  /** It checks the chain itself, since the handshake may not have. */
  @Override
  public Optional<Peer.Login> byCertificate(X509Certificate[] chain) {
    try {
      return logIn(Certificates.userOf(chain[0]), trust.vouch(chain));
    } catch (CertificateException _) {
      return Optional.empty();
    }
  }

  @Override
  public void noteUse(X509Certificate certificate, boolean besideSasl) {
    lone.note(certificate, besideSasl);
  }

  @Override
  public Optional<Peer.Login> byToken(String text, long cameAtNanos) {
    return bearerOf(
        text,
        cameAtNanos,
        false,
        (issuer, token, proof) -> {
          if (issuer.isUnverified(token.getJWTClaimsSet())) {
            logFailure("its token's `email` is unverified");
            return Optional.empty();
          }
          return userOf(issuer, token.getJWTClaimsSet(), proof);
        });
  }

  /**
   * Whom a token makes its bearer on the admin API, if anyone. Throws {@link Undecided} while it
   * can't tell, and a refusal if the token is sound and gives no grant.
   */
  public Optional<String> operatorOf(String text, long cameAtNanos) {
    return bearerOf(
        text,
        cameAtNanos,
        true,
        (issuer, token, proof) -> {
          JWTClaimsSet claims = token.getJWTClaimsSet();
          String groupsClaim = Objects.requireNonNull(issuer.adminApi()).groupsClaim();
          if (issuer.isUnverified(claims)) {
            throw Refusal.denied("The token's `email` is unverified. Confirm it at the issuer.");
          }
          TokenClients.requireOwn(issuer, token, groupsClaim != null);
          if (groupsClaim == null) {
            return userOf(issuer, claims, proof).map(Peer.Login::user);
          }
          return hasExpired(proof)
              ? Optional.empty()
              : Optional.of(personOf(issuer, claims, groupsClaim));
        });
  }

  /** The ways in which operators can get tokens. */
  public List<SignOn> signOns() {
    return node.metadata().image().all(TokenIssuer.TABLE).stream()
        .flatMap(issuer -> Stream.ofNullable(issuer.adminApi()))
        .flatMap(adminApi -> Stream.ofNullable(adminApi.signOn()))
        .toList();
  }

  private Optional<Peer.Login> userOf(TokenIssuer issuer, JWTClaimsSet claims, Peer.Vouched proof)
      throws ParseException {
    return logIn(claims.getStringClaim(issuer.userClaim()), List.of(proof));
  }

  private String personOf(TokenIssuer issuer, JWTClaimsSet claims, String groupsClaim)
      throws ParseException {
    String person = claims.getStringClaim(issuer.userClaim());
    if (person == null) {
      throw Refusal.denied(
          "The token has no `%s`. Check the issuer's --user-claim and --scope."
              .formatted(issuer.userClaim()));
    }
    List<String> groups =
        switch (claims.getClaim(groupsClaim)) {
          case String one -> List.of(one);
          case List<?> several -> several.stream().map(String::valueOf).toList();
          case null, default -> List.of();
        };
    return Operators.principalOf(node.metadata().image(), person, groups, issuer::maySpeakFor);
  }

  /** Says whom a token logs in, once its issuer has vouched for it. */
  private interface Naming<T> {
    Optional<T> of(TokenIssuer issuer, SignedJWT token, Peer.Vouched proof) throws ParseException;
  }

  private <T> Optional<T> bearerOf(
      String text, long cameAtNanos, boolean forAdminApi, Naming<T> naming) {
    try {
      SignedJWT token = parse(text);
      JWTClaimsSet claims = token.getJWTClaimsSet();
      var unsigned = new ArrayList<TokenIssuer>();
      var denials = new ArrayList<Refusal>();

      for (TokenIssuer row : node.metadata().image().all(TokenIssuer.TABLE)) {
        TokenIssuer issuer = keys.latest(row);
        if ((issuer.adminApi() != null) == forAdminApi && issuer.isAudienceOf(claims)) {
          Optional<Peer.Vouched> proof =
              issuer.vouch(token, node.time().bestGuess(), () -> latest(row.name()));
          if (proof.isEmpty() || hasLapsed(issuer)) {
            unsigned.add(issuer);
            continue;
          }
          keys.requireTried(issuer);
          try {
            Optional<T> login = naming.of(issuer, token, proof.get());
            if (login.isPresent()) {
              return login;
            }
          } catch (Refusal denial) {
            // It may be the own token of another of its audiences.
            denials.add(denial);
          }
        }
      }
      if (!denials.isEmpty()) {
        throw denials.getFirst();
      }

      keys.requireAskedFor(unsigned, cameAtNanos);
      logFailure("no trusted issuer vouches for its token, for this audience and user");
    } catch (ParseException _) {
      logFailure("its token is not a signed JWT with text for a user");
    } catch (BadJWTException _) {
      logFailure("its token has expired, is not yet valid, or has no expiry");
    }
    return Optional.empty();
  }

  private static SignedJWT parse(String text) throws ParseException {
    try {
      return SignedJWT.parse(text);
    } catch (RuntimeException _) {
      // The library lets some faults of a header through, such as its being null.
      throw new ParseException("its header is malformed", 0);
    }
  }

  private Optional<Peer.Login> logIn(@Nullable String name, List<Peer.Vouched> proofs) {
    User user = name == null ? null : node.metadata().image().get(User.TABLE, name);
    if (user == null) {
      logFailure("its certificate or token names nobody in `shredlog user list`");
      return Optional.empty();
    }
    Optional<Peer.Vouched> proof =
        proofs.stream().filter(one -> !hasExpired(one) && isUpheld(one, user)).findFirst();
    if (proof.isEmpty()) {
      logFailure("its token has expired, or its issuer may not name " + name);
    }
    return proof.map(one -> new Peer.Login(user.name(), one));
  }

  /**
   * Whether a login has not been revoked. One that has only expired is refused, which ends the
   * connection: its client may come back with a newer proof, and a denial would stop it for good.
   */
  public boolean stillHolds(Peer.Vouched proof, User user) {
    if (!node.metadata().isInformed() || hasExpired(proof) || hasLapsed(latest(proof.issuer()))) {
      throw Refusal.unavailable("The client's certificate or token may no longer hold.");
    }
    return isUpheld(proof, user);
  }

  @Override
  public long millisLeft(Peer.Vouched proof) {
    return proof.untilMillis() - node.time().bestGuess();
  }

  private boolean hasExpired(Peer.Vouched proof) {
    return millisLeft(proof) <= 0;
  }

  private @Nullable TokenIssuer latest(String issuer) {
    TokenIssuer row = node.metadata().image().get(TokenIssuer.TABLE, issuer);
    return row == null ? null : keys.latest(row);
  }

  private boolean hasLapsed(@Nullable TokenIssuer issuer) {
    return issuer != null && issuer.keysHaveLapsed(node.time()::bestGuess);
  }

  private boolean isUpheld(Peer.Vouched proof, User user) {
    Issuer issuer = Issuer.find(node.metadata().image(), proof.issuer());
    return issuer != null && issuer.mayName(user) && proof.upheld().getAsBoolean();
  }

  static void logFailure(String why) {
    LOG.info("A login failed: {}.", why);
  }
}
