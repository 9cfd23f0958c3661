package io.shredlog.cli.stream;

import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/**
 * A Java client's properties file, as the settings that reach an import's source or a schema
 * registry. Its trust and key stores are sent as PEM text, so that no node needs their files.
 */
public final class SourceSettings {
  private final Map<String, String> settings = new TreeMap<>();

  private SourceSettings() {}

  public static Map<String, String> read(Path file, Consumer<String> say) {
    return read(file, "((?:ssl|sasl|security)\\..*|client\\.dns\\.lookup)", say);
  }

  /** The same for a schema registry, whose settings a producer's file has behind a prefix. */
  public static Map<String, String> readForRegistry(Path file, Consumer<String> say) {
    boolean prefixed = Documents.text(file).contains("schema.registry.ssl.");
    String login = "basic\\.auth\\.user\\.info|bearer\\.auth\\.token";
    String stores = "ssl\\.(?:truststore|keystore|key)\\..*";
    return read(
        file,
        // Beside those, TLS settings with no prefix are for the brokers.
        "(?:schema\\.registry\\.%s)(%s|%s)".formatted(prefixed ? "|(?!ssl)" : "|", login, stores),
        say);
  }

  /** Takes the settings that match the pattern, each under the name in its one group. */
  private static Map<String, String> read(Path file, String wanted, Consumer<String> say) {
    var properties = new Properties();
    try {
      properties.load(new StringReader(Documents.text(file)));
    } catch (IOException | IllegalArgumentException _) {
      throw Refusal.invalid(file + " is not a Java properties file. Write KEY=VALUE lines.");
    }
    var source = new SourceSettings();
    List<String> passedOver = new ArrayList<>();
    for (String name : properties.stringPropertyNames()) {
      Matcher match = Pattern.compile(wanted).matcher(name);
      if (match.matches()) {
        source.settings.put(match.group(1), properties.getProperty(name).strip());
      } else {
        // A stray line may be the rest of a login, password and all.
        passedOver.add(
            name.matches("[a-z0-9]+(\\.[a-z0-9]+)+|acks|retries") ? name : "a stray line");
      }
    }
    if (!passedOver.isEmpty()) {
      Collections.sort(passedOver);
      say.accept(
          "Passed over, as not about TLS or logging in: " + String.join(", ", passedOver) + ".");
    }
    source.inline("truststore");
    source.inline("keystore");
    return source.settings;
  }

  private void inline(String store) {
    String location = settings.remove("ssl." + store + ".location");
    String password = settings.remove("ssl." + store + ".password");
    if (location == null) {
      return;
    }
    Path file = Path.of(location);
    if (!Files.isRegularFile(file)) {
      throw Refusal.notFound("There is no file %s. Check ssl.%s.location.".formatted(file, store));
    }
    boolean trust = store.equals("truststore");
    String pem =
        "PEM".equals(settings.put("ssl." + store + ".type", "PEM"))
            ? Documents.text(file)
            : asPem(file, password, trust);
    if (trust) {
      settings.put("ssl.truststore.certificates", pem);
    } else {
      settings.put("ssl.keystore.key", pem);
      settings.put("ssl.keystore.certificate.chain", pem);
    }
  }

  /** A trust store's certificates, or a key store's one key and its chain. */
  private String asPem(Path file, @Nullable String password, boolean trust) {
    var text = new StringWriter();
    try (var pem = new PemWriter(text)) {
      KeyStore store = KeyStore.getInstance(file.toFile(), chars(password));
      List<String> aliases = new ArrayList<>();
      for (String alias : Collections.list(store.aliases())) {
        if (trust ? store.getCertificate(alias) != null : store.isKeyEntry(alias)) {
          aliases.add(alias);
        }
      }
      if (aliases.isEmpty() || (!trust && aliases.size() > 1)) {
        throw Refusal.invalid(
            "%s must hold %s. Check it, and its password."
                .formatted(file, trust ? "a certificate" : "exactly one key"));
      }
      for (String alias : aliases) {
        if (!trust) {
          String own = settings.remove("ssl.key.password");
          byte[] key = store.getKey(alias, chars(own == null ? password : own)).getEncoded();
          pem.writeObject(new PemObject("PRIVATE KEY", key));
        }
        for (var certificate :
            trust
                ? List.of(store.getCertificate(alias))
                : List.of(store.getCertificateChain(alias))) {
          pem.writeObject(new PemObject("CERTIFICATE", certificate.getEncoded()));
        }
      }
    } catch (IOException | GeneralSecurityException _) {
      throw Refusal.invalid(
          file + " can't be opened. Check its password or, if it is text, set its type to PEM.");
    }
    return text.toString();
  }

  private static char @Nullable [] chars(@Nullable String password) {
    return password == null ? null : password.toCharArray();
  }
}
