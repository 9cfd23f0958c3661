package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Command.Notice;
import io.shredlog.keeper.ledger.Command.Spelling;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.Purposes;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Carries erased people's ids to the consumers that must purge them. A request's ids are committed
 * with its erasure entries, so no crash separates the two, but under that day's secret, so that the
 * ledger doesn't become a list of who was erased.
 */
public final class Notices {
  /** How long the ids of a day stay readable after it ends. */
  public static final Duration KEPT_FOR = Duration.ofDays(7);

  /** A day's secret has this before the date. */
  public static final String SECRET_PREFIX = "notices/";

  private static final Duration CACHED_FOR = Duration.ofMinutes(10);
  private static final Duration FURTHER_PATIENCE = Duration.ofSeconds(6);
  private static final byte[] UNBOUND = new byte[0];

  private record DaySecret(String name, byte[] key) {}

  private final NodeContext node;
  private final LedgerClient ledger;
  private final AtomicReference<DaySecret> cached = new AtomicReference<>();

  public Notices(NodeContext node, LedgerClient ledger) {
    this.node = node;
    this.ledger = ledger;
    node.env().threads().controlLoop().every(CACHED_FOR, () -> cached.set(null));
  }

  /** The UTC date whose ids are under a secret. */
  public static LocalDate dayOf(String secret) {
    return LocalDate.parse(secret.substring(SECRET_PREFIX.length()));
  }

  /** When the ids under a day's secret stop being readable. */
  public static Instant expiryOf(String secret) {
    return dayOf(secret).plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant().plus(KEPT_FOR);
  }

  /** The ids in a notice; none once it has expired. */
  public CompletableFuture<List<String>> read(Notice notice) {
    return key(notice.secret())
        .thenApplyAsync(
            key -> {
              if (key.length == 0) {
                return List.of();
              }
              byte[] ids = Crypto.decrypt(key, notice.nonce(), UNBOUND, notice.ciphertext());
              return IdTexts.decode(ids);
            },
            node.env().threads().bulk());
  }

  /** The ids, as their requests had them, of kept people whom a release of these ids has freed. */
  public CompletableFuture<List<String>> read(List<Spelling> spellings, List<String> released) {
    return spellings.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : ledger
            .secret(Spellings.SECRET)
            .thenApplyAsync(
                secret -> new Spellings(secret).open(spellings, released),
                node.env().threads().bulk());
  }

  CompletableFuture<Map<Integer, Spelling>> spell(People.Named named, List<Integer> people) {
    return ledger
        .secret(Spellings.SECRET)
        .thenApplyAsync(
            secret -> {
              var spellings = new HashMap<Integer, Spelling>();
              for (int person : people) {
                byte[] nonce = node.env().entropy().bytes(Crypto.NONCE_BYTES);
                spellings.put(person, new Spellings(secret).seal(named.textsOf(person), nonce));
              }
              return spellings;
            },
            node.env().threads().live());
  }

  /** Whether some history isn't sealed, so that its people may have no keys yet. */
  boolean unsealedHistory() {
    return !node.metadata().image().all(PlaintextCopy.TABLE).isEmpty();
  }

  /** For an entry that is announced to nobody. */
  Context bareContext() {
    return new Context(null, unsealedHistory(), null, node.time().bestGuess(), true, level());
  }

  /** See {@link Context#level}. */
  @Nullable Integer level() {
    return Releases.allows(node.metadata().image(), Release.V0_7) ? Release.V0_7.level() : null;
  }

  CompletableFuture<Context> contextFor(List<String> ids) {
    return node.time()
        .awaitKnown()
        .exceptionallyCompose(this::lastKnownUnlessAnyIsKept)
        .thenCompose(
            now ->
                contextFor(
                    ids, LocalDate.ofInstant(Instant.ofEpochMilli(now), ZoneOffset.UTC), now));
  }

  /** A time that is in doubt may date a notice, but not the end of what is kept. */
  private CompletableFuture<Long> lastKnownUnlessAnyIsKept(Throwable doubt) {
    OptionalLong last = node.time().knownOrLater();
    if (last.isEmpty()) {
      throw Refusal.of(doubt);
    }
    return PurposeView.settings(ledger)
        .thenApply(all -> all.stream().filter(Purposes.Setting::isKept).toList())
        .thenCompose(
            kept ->
                kept.isEmpty()
                    ? CompletableFuture.completedFuture(last.getAsLong())
                    : node.time().awaitKnown(FURTHER_PATIENCE));
  }

  // Clocks that were ahead may have expired today already. The ids then go with a later day's.
  private CompletableFuture<Context> contextFor(List<String> ids, LocalDate day, long now) {
    String secret = SECRET_PREFIX + day;
    return key(secret)
        .thenComposeAsync(
            key -> {
              if (key.length == 0) {
                return ledger
                    .identity()
                    .thenAccept(Notices::requireOwner)
                    .thenCompose(_ -> contextFor(ids, day.plusDays(1), now));
              }
              byte[] nonce = node.env().entropy().bytes(Crypto.NONCE_BYTES);
              byte[] plaintext = IdTexts.encode(ids);
              var notice =
                  new Notice(secret, nonce, Crypto.encrypt(key, nonce, UNBOUND, plaintext));
              return CompletableFuture.completedFuture(
                  new Context(notice, unsealedHistory(), null, now, true, level()));
            },
            node.env().threads().live());
  }

  private static void requireOwner(Identity identity) {
    if (!identity.owner()) {
      throw LedgerCalls.notTheOwner();
    }
  }

  // No bytes if the secret has been destroyed.
  private CompletableFuture<byte[]> key(String name) {
    DaySecret known = cached.get();
    if (known != null && known.name.equals(name)) {
      return CompletableFuture.completedFuture(known.key);
    }
    return ledger
        .secret(name)
        .handle(
            (key, error) -> {
              if (error == null) {
                cached.set(new DaySecret(name, key));
                return key;
              }
              if (Refusal.of(error).kind() != Refusal.Kind.NOT_FOUND) {
                throw Refusal.of(error);
              }
              return new byte[0];
            });
  }
}
