package io.shredlog.cluster.access;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The admin operations on the outside parties whose certificates or tokens log clients and
 * operators in.
 */
public final class IssuerRoutes {
  public static final Route<Mtls, Shown> ADD_MTLS =
      Route.action(
          "auth/add-mtls",
          "Take an authority's client certificates",
          Grant.ADMIN,
          Mtls.class,
          Shown.class);
  public static final Route<Oidc, Shown> ADD_OIDC =
      Route.action(
          "auth/add-oidc", "Take an OIDC issuer's tokens", Grant.ADMIN, Oidc.class, Shown.class);
  public static final Route<Nothing, Shown[]> LIST =
      Route.query(
          "auth/list", "List authorities and issuers", Grant.ADMIN, Nothing.class, Shown[].class);
  public static final Route<Named, Nothing> REMOVE =
      Route.action(
          "auth/remove",
          "Stop taking an authority's or issuer's word",
          Grant.ADMIN,
          Named.class,
          Nothing.class);

  private IssuerRoutes() {}

  /**
   * A certificate authority.
   *
   * @param ca its certificates, in PEM
   * @param crl its lists of revoked certificates, in PEM
   * @param users patterns of the users that it may name; by default as before, or else all
   */
  public record Mtls(String ca, @Nullable String crl, @Nullable List<String> users) {}

  /**
   * An OpenID Connect issuer.
   *
   * @param userClaim the claim that names the user; by default as before, or else {@code sub}
   * @param ca the authority of its HTTPS certificate, in PEM, if the JDK doesn't trust that
   * @param users as for {@link Mtls}
   * @param keysUrl where its keys are published, if they can't be discovered from its URL
   * @param keySet its keys themselves, as a JWK set, if the nodes can't fetch them at all
   * @param clientId in place of an audience: takes this client's tokens that have none
   * @param adminApi whether its tokens are for the admin API, in place of Kafka
   * @param groupsClaim the claim that lists an operator's groups; by default as before. With none,
   *     a token names a user.
   * @param scopes what operators ask it for; by default, the usual ones that it offers
   */
  public record Oidc(
      String issuer,
      @Nullable String audience,
      @Nullable String userClaim,
      @Nullable String ca,
      @Nullable List<String> users,
      @Nullable String keysUrl,
      @Nullable String keySet,
      @Nullable String clientId,
      @Nullable Boolean adminApi,
      @Nullable String groupsClaim,
      @Nullable List<String> scopes) {
    /** Refuses here, since the audit trail takes the URL before the operation does. */
    public Oidc {
      if (issuer != null && issuer.matches("(?s).*[@?#].*")) {
        throw Refusal.invalid(
            "An issuer's URL has no login or query, which would be logged. Give it as its tokens' `iss` claim has it.");
      }
      if (keysUrl != null && keysUrl.matches("(?s).*[@?#].*")) {
        throw Refusal.invalid(
            "The keys' URL can have no login or query, which would be logged. Save the keys, and give --keys-file.");
      }
      if ((audience == null) == (clientId == null)) {
        throw Refusal.invalid(
            "Give either --audience or, for tokens that have no aud claim, --client-id.");
      }
      if (Boolean.TRUE.equals(adminApi)
          ? clientId != null
          : (groupsClaim != null || scopes != null)) {
        throw Refusal.invalid(
            "--groups-claim and --scope need --admin-api, and that needs --audience.");
      }
      if (keysUrl != null && keySet != null) {
        throw Refusal.invalid("Give either the keys or their URL, not both.");
      }
    }
  }

  /** One of either kind. */
  public record Named(String name) {}

  /** The same, with what an operator knows it by. */
  public record Shown(String name, String description, List<String> users) {}
}
