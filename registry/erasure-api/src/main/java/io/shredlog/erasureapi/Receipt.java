package io.shredlog.erasureapi;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.env.Refusal;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/**
 * A signed statement that the people of one request are erased, wholly or in part, or, in an
 * interim one, that their keys are destroyed. It names nobody.
 *
 * @param signature Ed25519, in hexadecimal, over the statement as compact JSON with sorted members
 */
public record Receipt(Statement statement, String publicKey, String signature) {
  private static final int LATEST_VERSION = 10;

  private static final ObjectMapper CANONICAL =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
          .disable(MapperFeature.SORT_CREATOR_PROPERTIES_FIRST)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .changeDefaultPropertyInclusion(i -> i.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  /**
   * What is signed. Times are ISO 8601.
   *
   * @param keysDestroyed how many keys the people had
   * @param eventsMatched {@code yes} if any had; {@code no} if none had and all history was sealed;
   *     otherwise {@code unknown}
   * @param writtenOff copies that may still hold their data, which an operator gave up on
   * @param consumersConfirmed those who have committed past these people on the erasure topic, and
   *     are declared to do so only once they have purged
   * @param consumersNotified the unconfirmed who have read these people's notices; absent if none
   * @param interim true if the people are not erased yet, and otherwise absent
   * @param mayStillHoldPlaintext in an interim receipt, the copies that the erasure waits for
   * @param purpose if the request was for that alone. All else that is said is then said of it.
   * @param keepOverridden true if it was to go even though it was kept, and otherwise absent
   * @param kept what stays of any of the people. There is then no {@code erasedAt}.
   * @param keptEarlier what stayed, and has gone since
   * @param anonymousEvents the types whose events that name nobody were not waited for, and expire
   * @param declaredNoPersonalData the streams and rules that no erasure looks at; absent if none
   * @param linksDeclaredIn the streams that link people to other ids, if any. The receipt covers
   *     only the ids that its request gave.
   */
  public record Statement(
      int version,
      String registry,
      @Nullable String ref,
      String requestedBy,
      long people,
      long firstPosition,
      long lastPosition,
      String acceptedAt,
      String keyDestroyedAt,
      @Nullable String erasedAt,
      String issuedAt,
      long keysDestroyed,
      String eventsMatched,
      List<String> destroyed,
      List<String> writtenOff,
      List<String> consumersConfirmed,
      List<String> consumersUnconfirmed,
      @Nullable List<String> consumersNotified,
      @Nullable Boolean interim,
      @Nullable List<String> mayStillHoldPlaintext,
      @Nullable String purpose,
      @Nullable Boolean keepOverridden,
      @Nullable String erasedInPartAt,
      @Nullable List<Kept> kept,
      @Nullable List<Kept> keptEarlier,
      @Nullable List<String> anonymousEvents,
      @Nullable List<String> declaredNoPersonalData,
      @Nullable List<String> linksDeclaredIn) {}

  /**
   * The lowest that fits, so that older checkers read what they can. Unless a receipt is final, it
   * is even, so a checker that knows only final ones refuses it, and can't mistake it.
   */
  static int versionOf(
      boolean isFinal,
      boolean namesNotified,
      boolean hasLaterMembers,
      boolean namesIds,
      boolean namesLinks) {
    return (namesLinks ? 9 : namesIds ? 7 : hasLaterMembers ? 5 : namesNotified ? 3 : 1)
        + (isFinal ? 0 : 1);
  }

  /** Reads one receipt or a list. Any member that isn't signed, or is repeated, is an error. */
  public static List<Receipt> parse(byte[] json) {
    // Asked first, or a later release's new members would make its receipts look forged.
    if (CANONICAL.readTree(json).findValues("version").stream()
        .anyMatch(version -> version.asInt(0) > LATEST_VERSION)) {
      throw Refusal.invalid(
          "The receipt has a later format than this release reads. Check it with a later release.");
    }
    List<Receipt> receipts =
        List.of(
            CANONICAL
                .readerFor(Receipt[].class)
                .with(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
                .<Receipt[]>readValue(json));
    // The signature is checked over what was read, so reading must have changed nothing.
    JsonNode given = CANONICAL.readTree(json);
    Object read = given.isArray() ? receipts : receipts.getFirst();
    if (!given.equals(CANONICAL.readTree(CANONICAL.writeValueAsString(read)))) {
      throw Refusal.invalid("The receipt is NOT valid: a member of it was altered.");
    }
    return receipts;
  }

  static Receipt sign(Statement statement, byte[] seed) {
    byte[] message = bytesOf(statement);
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    Ed25519.sign(seed, 0, message, 0, message.length, signature, 0);
    return new Receipt(statement, publicKeyOf(seed), HexFormat.of().formatHex(signature));
  }

  static String publicKeyOf(byte[] seed) {
    return HexFormat.of()
        .formatHex(new Ed25519PrivateKeyParameters(seed).generatePublicKey().getEncoded());
  }

  /** Whether the holder of that key signed this statement. The receipt's own key proves nothing. */
  public boolean signedBy(String trustedKey) {
    if (statement == null
        || signature == null
        || !signature.matches("\\p{XDigit}{128}")
        || !isKey(trustedKey)
        || !trustedKey.equalsIgnoreCase(publicKey)) {
      return false;
    }
    byte[] message = bytesOf(statement);
    HexFormat hex = HexFormat.of();
    return Ed25519.verify(
        hex.parseHex(signature), 0, hex.parseHex(trustedKey), 0, message, 0, message.length);
  }

  /** Whether a text has the form of a public key. */
  public static boolean isKey(String text) {
    return text.matches("\\p{XDigit}{64}");
  }

  private static byte[] bytesOf(Statement statement) {
    return CANONICAL.writeValueAsString(statement).getBytes(UTF_8);
  }
}
