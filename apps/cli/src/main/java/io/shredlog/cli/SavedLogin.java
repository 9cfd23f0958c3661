package io.shredlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.access.SignOn;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import io.shredlog.envos.PrivateFiles;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What {@code shredlog login} keeps for one profile. It is in the operator's home, since a profile
 * may be shared.
 */
record SavedLogin(SignOn issuer, String idToken, long untilSeconds, @Nullable String refreshToken) {
  /** Longer than a call takes, since a node checks the token again before it answers. */
  private static final Duration RENEW_BEFORE = Duration.ofSeconds(90);

  static Path fileFor(Path profile, String clusterId) {
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    String name =
        Sha256.hex((profile.toAbsolutePath().normalize() + " " + clusterId).getBytes(UTF_8));
    return Path.of(home, ".local/state/shredlog", "login-" + name.substring(0, 16) + ".yaml");
  }

  /** From an issuer's answer. The cluster checks the token, so only its end is read here. */
  static SavedLogin of(SignOn issuer, JsonNode answer, @Nullable String lastRefreshToken) {
    String token = answer.path("id_token").asString("");
    try {
      JsonNode claims =
          Documents.JSON.readTree(Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]));
      return new SavedLogin(
          issuer,
          token,
          claims.path("exp").asLong(0),
          answer.path("refresh_token").asString(lastRefreshToken));
    } catch (IndexOutOfBoundsException | IllegalArgumentException | JacksonException _) {
      throw Refusal.denied(issuer.issuer() + " gave no ID token. Its --scope needs openid.");
    }
  }

  void save(Path file) {
    var _ = inTurn(file, () -> writeTo(file));
  }

  static void forget(Path file) {
    var _ = inTurn(file, () -> Files.deleteIfExists(file));
  }

  private SavedLogin writeTo(Path file) throws IOException {
    PrivateFiles.write(file, Documents.toYaml(this));
    return this;
  }

  /** The saved token, renewed if it is about to expire. */
  static String tokenIn(Path file) {
    SavedLogin saved = read(file);
    if (saved.lasts(RENEW_BEFORE)) {
      return saved.idToken;
    }
    try {
      return inTurn(file, () -> renewed(file)).idToken;
    } catch (Refusal failure) {
      if (saved.lasts(Duration.ZERO)) {
        return saved.idToken;
      }
      throw failure.retriable()
          ? failure
          : Refusal.denied(
              "Your sign-in has ended. %s Run `shredlog login`.".formatted(failure.getMessage()));
    }
  }

  private static SavedLogin read(Path file) {
    if (!Files.exists(file)) {
      throw Refusal.denied("You have signed out. Run `shredlog login`.");
    }
    return Documents.fromYaml(file, SavedLogin.class);
  }

  private static SavedLogin renewed(Path file) throws IOException {
    SavedLogin saved = read(file);
    if (saved.lasts(RENEW_BEFORE)) {
      return saved;
    }
    if (saved.refreshToken == null) {
      throw Refusal.denied("The issuer gave no refresh token.");
    }
    JsonNode answer = new IssuerClient(saved.issuer).refresh(saved.refreshToken);
    return of(saved.issuer, answer, saved.refreshToken).writeTo(file);
  }

  private interface Change<T> {
    T make() throws IOException;
  }

  /**
   * One command at a time. An issuer may end a sign-in whose refresh token is used twice, and a
   * renewal that is under way must not undo a later sign-in or sign-out.
   */
  private static synchronized <T> T inTurn(Path file, Change<T> change) {
    try {
      PrivateFiles.createFolders(file.resolveSibling(""));
      try (var lock =
          FileChannel.open(
              file.resolveSibling("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        lock.lock();
        return change.make();
      }
    } catch (IOException e) {
      throw Refusal.invalid("%s can't be written (%s).".formatted(file, e));
    }
  }

  private boolean lasts(Duration time) {
    return Instant.now().plus(time).getEpochSecond() < untilSeconds;
  }

  @Override
  public String toString() {
    return "a sign-in at " + issuer.issuer();
  }
}
