package io.shredlog.reader;

import io.shredlog.env.Refusal;
import io.shredlog.sealing.policy.Yaml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/**
 * How a reader reaches its cluster.
 *
 * @param admin the URLs of log nodes' admin ports
 * @param token of a user with the grant {@code open} on the whole cluster
 * @param authority on a secure cluster, the certificate that vouches for the nodes, as PEM text
 * @param patience how long a call waits for an unreachable cluster
 * @param cachedKeys the most keys held at once, at about 150 bytes each
 * @param trustsClock see {@link #trustingTheClock}
 */
public record ReaderSettings(
    List<String> admin,
    String token,
    @Nullable String authority,
    Duration patience,
    int cachedKeys,
    boolean trustsClock) {
  /** Settings that don't trust the clock. */
  public ReaderSettings(
      List<String> admin,
      String token,
      @Nullable String authority,
      Duration patience,
      int cachedKeys) {
    this(admin, token, authority, patience, cachedKeys, false);
  }

  public ReaderSettings {
    admin = List.copyOf(admin);
    if (admin.isEmpty() || cachedKeys < 1) {
      throw new IllegalArgumentException("A reader needs an admin URL, and room for a key.");
    }
    token = token.strip();
    // The HTTP client's own complaint would show it.
    if (!token.matches("[!-~]*")) {
      throw new IllegalArgumentException(
          "The token has a character that no token has. Copy it again, on one line.");
    }
  }

  /** Reads a user's profile. The reader waits 30 s, and holds 250,000 keys. */
  public static ReaderSettings fromProfile(Path file) {
    try {
      Map<String, Yaml> profile = Yaml.parse("profile", Files.readString(file)).entries();
      Yaml admin = profile.get("admin");
      Yaml token = profile.get("token");
      Yaml authority = profile.get("authority");
      if (admin == null || token == null) {
        throw new ReaderException(
            file + " lacks `admin` or `token`. Give a Shredlog profile.", false, null);
      }
      return new ReaderSettings(
          admin.items().stream().map(Yaml::text).toList(),
          token.text(),
          authority == null || !authority.text().contains("CERTIFICATE") ? null : authority.text(),
          Duration.ofSeconds(30),
          250_000);
    } catch (IOException | Refusal e) {
      throw new ReaderException("The profile " + file + " cannot be read.", false, e);
    }
  }

  public ReaderSettings withPatience(Duration newPatience) {
    return new ReaderSettings(admin, token, authority, newPatience, cachedKeys, trustsClock);
  }

  public ReaderSettings withCachedKeys(int count) {
    return new ReaderSettings(admin, token, authority, patience, count, trustsClock);
  }

  /**
   * Lets a call that has all its keys go by the lease alone, which saves it a round trip, and so
   * most of a small call's time. It is off by default, as a virtual machine that is paused may stop
   * its clock, and would then open people who were erased meanwhile. Turn it on where that can't
   * happen. See {@code journal/bugs/cluster/known-12-paused-machines.md}.
   */
  public ReaderSettings trustingTheClock() {
    return new ReaderSettings(admin, token, authority, patience, cachedKeys, true);
  }

  Optional<SSLContext> tls() {
    if (authority == null) {
      return Optional.empty();
    }
    Map<String, String> trust =
        Map.of(
            SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG, "PEM",
            SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG, authority,
            AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, "unused:0");
    try (var factory = new DefaultSslEngineFactory()) {
      factory.configure(AdminClientConfig.configDef().parse(trust));
      return Optional.of(factory.sslContext());
    }
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return "ReaderSettings" + admin;
  }
}
