package io.shredlog.cli;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one user reaches one cluster. It holds secrets.
 *
 * @param admin the URLs of nodes' admin ports
 * @param bootstrap Kafka addresses, joined by commas
 * @param authority on a secure cluster, the certificate that vouches for the nodes, as PEM text
 * @param user on a secure cluster, with {@code password}, the login for Kafka clients
 * @param token absent for an operator who signs in
 * @param login the file that {@code shredlog login} has left for this profile, if any
 */
public record Profile(
    String clusterId,
    List<String> admin,
    String bootstrap,
    @Nullable String token,
    @Nullable String authority,
    @Nullable String user,
    @Nullable String password,
    @JsonIgnore @Nullable Path login) {

  public Profile(
      String clusterId,
      List<String> admin,
      String bootstrap,
      @Nullable String token,
      @Nullable String authority,
      @Nullable String user,
      @Nullable String password) {
    this(clusterId, admin, bootstrap, token, authority, user, password, null);
  }

  public static final String FILE_NAME = "profile.yaml";

  /** Reads the file given, which is none if neither the option nor the variable was set. */
  public static Profile read(@Nullable Path file) {
    if (file == null) {
      throw Refusal.invalid("No cluster was named. Give --profile FILE, or set SHREDLOG_PROFILE.");
    }
    Profile profile = Documents.fromYaml(file, Profile.class);
    Path login = SavedLogin.fileFor(file, profile.clusterId);
    return Files.exists(login) ? profile.with(profile.token, login) : profile;
  }

  /** For starting a cluster, which must not depend on an issuer or on who has signed in. */
  public Profile withoutLogin() {
    return with(token, null);
  }

  /** The same cluster, with this token and no sign-in. */
  Profile with(String otherToken) {
    return with(otherToken, null);
  }

  private Profile with(@Nullable String otherToken, @Nullable Path otherLogin) {
    return new Profile(
        clusterId, admin, bootstrap, otherToken, authority, user, password, otherLogin);
  }

  /** A sign-in that has ended is refused, so that nobody goes on as another without knowing. */
  String bearer() {
    String given = login != null ? SavedLogin.tokenIn(login) : token;
    if (given == null) {
      throw Refusal.denied("This profile has no token. Run `shredlog login`.");
    }
    // The HTTP client's own complaint would show it.
    if (!given.strip().matches("[!-~]*")) {
      throw Refusal.invalid(
          "The token has a line break, a space or another character that no token has. Copy it again, on one line.");
    }
    return given.strip();
  }

  @Override
  public String toString() {
    return "the profile of cluster " + clusterId;
  }
}
