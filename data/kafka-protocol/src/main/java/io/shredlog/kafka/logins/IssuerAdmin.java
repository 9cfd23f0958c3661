package io.shredlog.kafka.logins;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.access.IssuerRoutes;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.SignOn;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link IssuerRoutes}. Any change may end logins, so it is answered once it binds every
 * node.
 */
record IssuerAdmin(NodeContext node, SigningKeys keys) {
  /** Every node holds them all in memory. */
  private static final int MOST_REVOKED = 10_000;

  void serve() {
    node.admin().serve(IssuerRoutes.ADD_MTLS, (_, asked) -> add(asked));
    node.admin().serve(IssuerRoutes.ADD_OIDC, (_, asked) -> add(asked));
    node.admin().serve(IssuerRoutes.REMOVE, (_, asked) -> remove(asked.name()));
    node.admin()
        .serve(IssuerRoutes.LIST, (_, _) -> node.metadata().latest().thenApply(IssuerAdmin::list));
  }

  private static IssuerRoutes.Shown[] list(Rows rows) {
    return Stream.<Issuer>concat(
            rows.all(CertificateIssuer.TABLE).stream(), rows.all(TokenIssuer.TABLE).stream())
        .map(Issuer::shown)
        .toArray(IssuerRoutes.Shown[]::new);
  }

  private CompletableFuture<IssuerRoutes.Shown> add(IssuerRoutes.Mtls asked) {
    requireLogins();
    List<X509Certificate> authorities = Certificates.parse(asked.ca());
    var revoked =
        asked.crl() == null
            ? new RevokedCertificates(List.of())
            : RevokedCertificates.read(asked.crl(), authorities);
    if (revoked.entries().size() > MOST_REVOKED) {
      throw Refusal.invalid(
          "That list has over %d certificates. Give Kafka's clients an authority of their own."
              .formatted(MOST_REVOKED));
    }
    String name = nameOf("mtls", authorities.getFirst().getPublicKey().getEncoded());
    return enforce(
        tx -> {
          requireNoOtherTrusts(tx, name, authorities);
          var issuer = new CertificateIssuer(name, asked.ca(), usersOf(tx, name, asked.users()));
          tx.put(CertificateIssuer.TABLE, name, issuer);
          revoked.store(tx);
          return issuer.shown();
        });
  }

  private CompletableFuture<IssuerRoutes.Shown> add(IssuerRoutes.Oidc asked) {
    requireLogins();
    if (!Boolean.TRUE.equals(asked.adminApi())) {
      return add(asked, null);
    }
    if ("".equals(asked.groupsClaim())) {
      throw Refusal.invalid("The groups' claim can't be empty.");
    }
    CompletableFuture<Optional<SignOn>> discovered =
        asked.keysUrl() == null && asked.keySet() == null
            ? keys.discoverSignOn(
                asked.issuer(),
                Objects.requireNonNull(asked.audience()),
                asked.scopes(),
                asked.ca())
            : CompletableFuture.completedFuture(Optional.empty());
    return discovered.thenCompose(
        signOn -> add(asked, new TokenIssuer.AdminApi(asked.groupsClaim(), signOn.orElse(null))));
  }

  /** Adding it again with no groups' claim must not turn people's names into users'. */
  private static TokenIssuer.@Nullable AdminApi withGroupsOf(
      @Nullable TokenIssuer before, TokenIssuer.@Nullable AdminApi asked) {
    return asked == null
            || asked.groupsClaim() != null
            || before == null
            || before.adminApi() == null
        ? asked
        : new TokenIssuer.AdminApi(before.adminApi().groupsClaim(), asked.signOn());
  }

  private CompletableFuture<IssuerRoutes.Shown> add(
      IssuerRoutes.Oidc asked, TokenIssuer.@Nullable AdminApi adminApi) {
    boolean byClient = asked.clientId() != null;
    String audience = Objects.requireNonNull(byClient ? asked.clientId() : asked.audience());
    if (audience.isBlank() || "".equals(asked.userClaim())) {
      throw Refusal.invalid(
          "Neither the audience, the client's id nor the user's claim can be empty.");
    }
    String name =
        nameOf(
            adminApi != null ? "oidc-admin" : byClient ? "oidc-client" : "oidc",
            (asked.issuer() + " " + audience).getBytes(UTF_8));

    String keySet = asked.keySet();

    return (keySet == null
            ? keys.fetch(asked.issuer(), asked.keysUrl(), asked.ca())
            : CompletableFuture.completedFuture(SigningKeys.given(keySet)))
        .thenApply(published -> requireAny(published, asked.issuer(), name))
        .thenCompose(
            published ->
                enforce(
                    tx -> {
                      TokenIssuer before = tx.get(TokenIssuer.TABLE, name);
                      String claim =
                          Objects.requireNonNullElse(
                              asked.userClaim(), before == null ? "sub" : before.userClaim());
                      var issuer =
                          new TokenIssuer(
                              name,
                              asked.issuer(),
                              audience,
                              claim,
                              asked.ca(),
                              usersOf(tx, name, asked.users()),
                              published,
                              asked.keysUrl(),
                              keySet != null,
                              byClient,
                              withGroupsOf(before, adminApi),
                              null);
                      requireOnePort(tx, issuer);
                      issuer.saveIn(tx);
                      return issuer.shown();
                    }));
  }

  /** Whoever is shown a token for one of them could otherwise use it on the other. */
  private static void requireOnePort(Rows rows, TokenIssuer added) {
    for (TokenIssuer other : rows.all(TokenIssuer.TABLE)) {
      if (other.url().equals(added.url())
          && other.audience().equals(added.audience())
          && other.byClient() == added.byClient()
          && (other.adminApi() == null) != (added.adminApi() == null)) {
        throw Refusal.conflict(
            "'%s' already takes those tokens, %s. Otherwise remove it, or use another audience."
                .formatted(
                    other.name(),
                    other.adminApi() == null
                        ? "for Kafka. To change it, leave out --admin-api"
                        : "for the admin API. To change it, give --admin-api"));
      }
    }
  }

  /** One that is trusted already may have withdrawn them all. */
  private SortedMap<String, String> requireAny(
      SortedMap<String, String> published, String url, String name) {
    if (published.isEmpty() && Issuer.find(node.metadata().image(), name) == null) {
      throw Refusal.invalid(url + " publishes no public key. Have it sign with RSA or ECDSA.");
    }
    return published;
  }

  /** Under two names, an authority would get past one's {@code --user}, and outlast its removal. */
  private static void requireNoOtherTrusts(
      Rows rows, String name, List<X509Certificate> authorities) {
    var given = authorities.stream().map(X509Certificate::getPublicKey).toList();
    for (CertificateIssuer other : rows.all(CertificateIssuer.TABLE)) {
      List<X509Certificate> theirs = Certificates.parse(other.ca());
      if (!other.name().equals(name)
          && theirs.stream().map(X509Certificate::getPublicKey).anyMatch(given::contains)) {
        throw Refusal.conflict(
            "'%s' already trusts a certificate in that file. To change it, begin the file with the certificate of %s. Otherwise leave out what they share."
                .formatted(other.name(), theirs.getFirst().getSubjectX500Principal()));
      }
    }
  }

  /** One that is already gone may have been removed by a call that failed to enforce it. */
  private CompletableFuture<Nothing> remove(String name) {
    return node.metadata()
        .latest()
        .thenCompose(
            before ->
                enforce(
                    tx -> {
                      tx.delete(CertificateIssuer.TABLE, name);
                      TokenIssuer.remove(tx, name);
                      return before;
                    }))
        .thenApply(
            before -> {
              if (Issuer.find(before, name) == null) {
                throw Refusal.notFound(
                    "There is no '%s'. See `shredlog auth list`.".formatted(name));
              }
              return Nothing.NOTHING;
            });
  }

  private void requireLogins() {
    if (!node.settings().secure()) {
      throw Refusal.conflict("Nobody logs in to an open cluster. Start one with --secure.");
    }
  }

  private static String nameOf(String kind, byte[] identity) {
    return kind + "-" + Sha256.hex(identity).substring(0, 12);
  }

  /** Adding one again, as for a new list of revocations, must not widen it unasked. */
  private static List<String> usersOf(Rows rows, String name, @Nullable List<String> asked) {
    if (asked != null) {
      return asked.stream().map(Right::requirePattern).toList();
    }
    Issuer before = Issuer.find(rows, name);
    return before == null ? List.of(Right.EVERYTHING) : before.users();
  }

  private <T> CompletableFuture<T> enforce(Function<MetadataEdit, T> change) {
    return node.metadata()
        .transact(change)
        .thenCompose(result -> node.metadata().awaitEnforced().thenApply(_ -> result));
  }
}
