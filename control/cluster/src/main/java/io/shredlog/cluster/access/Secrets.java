package io.shredlog.cluster.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.env.Entropy;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What a user proves themselves with: a password for Kafka, and a token for the admin API. Both are
 * drawn at random, unless an operator gives the password. The cluster keeps only {@link
 * #verifiers}.
 */
public record Secrets(String password, String token) {
  private static final int SECRET_BYTES = 24;
  private static final int SALT_BYTES = 16;

  // The fewest that RFC 7677 allows. More would slow every login, and protect only weak passwords.
  private static final int ITERATIONS = 4096;

  /** RFC 5802's two keys, for one hash function. */
  public record Scram(byte[] storedKey, byte[] serverKey) {}

  /** Secrets that were replaced, and still hold until a time. */
  public record Former(Verifiers verifiers, long untilMillis) {}

  /** When secrets stop working, and for how long they were given. */
  public record Expiry(long atMillis, long lifeMillis) {}

  /**
   * What secrets are checked against.
   *
   * @param former all have this salt, since SCRAM names one before it knows which password comes
   * @param expiry ends the former ones too
   */
  public record Verifiers(
      byte[] salt,
      int iterations,
      Scram sha256,
      Scram sha512,
      String tokenHash,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Former> former,
      @Nullable Expiry expiry) {
    public Verifiers {
      former = Objects.requireNonNullElse(former, List.of());
    }

    public Verifiers(byte[] salt, int iterations, Scram sha256, Scram sha512, String tokenHash) {
      this(salt, iterations, sha256, sha512, tokenHash, List.of(), null);
    }

    /**
     * Whether these or former ones pass a test, and still hold. Only those that end need the time.
     */
    public boolean anyValid(Predicate<Verifiers> test, LongSupplier nowMillis) {
      boolean passes =
          test.test(this)
              || former.stream()
                  .anyMatch(
                      one -> test.test(one.verifiers) && nowMillis.getAsLong() < one.untilMillis);
      return passes && (expiry == null || nowMillis.getAsLong() < expiry.atMillis);
    }

    /** These, and then the former ones that hold at that time. */
    public Stream<Verifiers> validAt(long nowMillis) {
      return nowMillis < endMillis()
          ? Stream.concat(Stream.of(this), formerAt(nowMillis).map(Former::verifiers))
          : Stream.empty();
    }

    Verifiers expiring(@Nullable Expiry end) {
      return new Verifiers(salt, iterations, sha256, sha512, tokenHash, former, end);
    }

    private long endMillis() {
      return expiry == null ? Long.MAX_VALUE : expiry.atMillis;
    }

    /** The same, beside which the replaced ones hold for a while, and none of theirs for longer. */
    Verifiers overlapping(Verifiers replaced, long nowMillis, long wantedUntilMillis) {
      long untilMillis = Math.min(wantedUntilMillis, replaced.endMillis());
      Stream<Former> older =
          replaced
              .formerAt(nowMillis)
              .map(one -> new Former(one.verifiers, Math.min(one.untilMillis, untilMillis)));
      return with(
          Stream.concat(older, Stream.of(new Former(replaced.with(List.of()), untilMillis)))
              .toList());
    }

    private Stream<Former> formerAt(long nowMillis) {
      return former.stream().filter(one -> nowMillis < one.untilMillis);
    }

    private Verifiers with(List<Former> others) {
      return new Verifiers(salt, iterations, sha256, sha512, tokenHash, others, expiry);
    }
  }

  public static Secrets random(Entropy entropy) {
    return new Secrets(entropy.hex(SECRET_BYTES), entropy.hex(SECRET_BYTES));
  }

  /** Takes some milliseconds. */
  public Verifiers verifiers(Entropy entropy) {
    return verifiers(entropy.bytes(SALT_BYTES));
  }

  Verifiers verifiers(byte[] salt) {
    return new Verifiers(salt, ITERATIONS, scram(256, salt), scram(512, salt), hash(token));
  }

  /** What {@link Verifiers#sha256} stores for a password. Takes a millisecond or two. */
  public static byte[] storedKeyOf(String password, byte[] salt) {
    return new Secrets(password, "").scram(256, salt).storedKey();
  }

  static String hash(String token) {
    return HexFormat.of().formatHex(digest(256, token.getBytes(UTF_8)));
  }

  private Scram scram(int bits, byte[] salt) {
    try {
      byte[] salted =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + bits)
              .generateSecret(new PBEKeySpec(password.toCharArray(), salt, ITERATIONS, bits))
              .getEncoded();
      Mac mac = Mac.getInstance("HmacSHA" + bits);
      mac.init(new SecretKeySpec(salted, mac.getAlgorithm()));
      byte[] clientKey = mac.doFinal("Client Key".getBytes(UTF_8));
      return new Scram(digest(bits, clientKey), mac.doFinal("Server Key".getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has PBKDF2 and HMAC", e);
    }
  }

  private static byte[] digest(int bits, byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-" + bits).digest(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has SHA-2", e);
    }
  }

  @Override
  public String toString() {
    return "Secrets[hidden]";
  }
}
