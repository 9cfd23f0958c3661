package io.shredlog.backup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.BackupRoutes.Share;
import io.shredlog.backup.api.Manifest.Chunk;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.env.Entropy;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.keyring.Crypto;
import io.shredlog.sealing.cipher.Gcm;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a backup's events, sealed or not, so that revoking it makes every copy unreadable.
 *
 * <p>A backup has a key of its own for each stream, from which each of its chunks' keys is derived.
 * A later backup is given the keys of just the chunks that it shares, so it opens nothing else. All
 * are wrapped under the backup's secret, which is fetched for every chunk and never kept, so a
 * revocation takes hold at once.
 */
public final class ChunkCipher {
  /** A byte more marks a stream's key as one to derive from. Before 0.3.0 it was every chunk's. */
  private static final int PARENT_KEY_BYTES = Crypto.KEY_BYTES + 1;

  private final Ledger ledger;
  private final Entropy entropy;
  private final Workers workers;

  ChunkCipher(Ledger ledger, Entropy entropy, Workers workers) {
    this.ledger = ledger;
    this.entropy = entropy;
    this.workers = workers;
  }

  /** The name of the keepers' secret for one stream in one backup. */
  public static String secretName(String backup, String streamId) {
    return "backup/" + backup + "/" + streamId;
  }

  /** A chunk's batches, for whoever has the secret. */
  public static byte[] decrypt(byte[] secret, Place place, Events events) {
    byte[] boundTo = boundTo(place, events.from(), events.to());
    return useOnce(
        keyOf(secret, place, boundTo, events.key()), key -> open(key, boundTo, events.bytes()));
  }

  CompletableFuture<byte[]> decrypt(Place place, Events events) {
    return withSecret(place.backup(), place.stream(), secret -> decrypt(secret, place, events));
  }

  CompletableFuture<Events> encrypt(Place place, Events batches) {
    return withSecret(
        place.backup(),
        place.stream(),
        secret -> {
          byte[] boundTo = boundTo(place, batches.from(), batches.to());
          byte[] sealed =
              useOnce(
                  keyOf(secret, place, boundTo, null), key -> seal(key, boundTo, batches.bytes()));
          return new Events(batches.from(), batches.to(), sealed);
        });
  }

  CompletableFuture<?> requireUnrevoked(Place place) {
    return withSecret(place.backup(), place.stream(), _ -> true);
  }

  /** Wraps a new key for a stream, from which its chunks' keys are derived. */
  CompletableFuture<byte[]> newKey(String backup, String streamId) {
    byte[] key = entropy.bytes(PARENT_KEY_BYTES);
    return ledger
        .secret(secretName(backup, streamId))
        .thenApply(secret -> useOnce(secret, _ -> seal(secret, streamId.getBytes(UTF_8), key)))
        .whenComplete((_, _) -> Crypto.wipe(key));
  }

  /** An earlier backup's chunks, each with its key wrapped for a later one. */
  CompletableFuture<Chunk[]> share(Share share) {
    Place earlier = share.earlier();
    return withSecret(earlier.backup(), earlier.stream(), byte[]::clone)
        .thenCompose(
            old ->
                withSecret(
                        share.backup(),
                        earlier.stream(),
                        secret ->
                            share.chunks().stream()
                                .map(chunk -> rewrap(chunk, earlier, old, secret))
                                .toArray(Chunk[]::new))
                    .whenComplete((_, _) -> Crypto.wipe(old)));
  }

  private Chunk rewrap(Chunk chunk, Place place, byte[] oldSecret, byte[] newSecret) {
    byte[] boundTo = boundTo(place, chunk.from(), chunk.to());
    return chunk.withKey(
        useOnce(
            keyOf(oldSecret, place, boundTo, chunk.key()), key -> seal(newSecret, boundTo, key)));
  }

  private <T> CompletableFuture<T> withSecret(
      String backup, SavedStream stream, Function<byte[], T> use) {
    return ledger
        .secret(secretName(backup, stream.info().id()))
        .exceptionally(
            failure -> {
              Refusal refusal = Refusal.of(failure);
              throw refusal.kind() != Refusal.Kind.NOT_FOUND
                  ? refusal
                  : Refusal.notFound(
                      "Backup %s has been revoked for stream '%s'. Use another backup."
                          .formatted(backup, stream.info().name()));
            })
        .thenApplyAsync(secret -> useOnce(secret, use), workers);
  }

  private static <T> T useOnce(byte[] secret, Function<byte[], T> use) {
    try {
      return use.apply(secret);
    } finally {
      Crypto.wipe(secret);
    }
  }

  private static byte[] keyOf(
      byte[] secret, Place place, byte[] boundTo, byte @Nullable [] shared) {
    if (shared != null) {
      return open(secret, boundTo, shared);
    }
    SavedStream stream = place.stream();
    byte[] key = open(secret, stream.info().id().getBytes(UTF_8), stream.wrappedKey());
    return key.length == PARENT_KEY_BYTES ? useOnce(key, parent -> derive(parent, boundTo)) : key;
  }

  private static byte[] derive(byte[] parent, byte[] boundTo) {
    try {
      var key = new SecretKeySpec(parent, "Generic");
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(HKDFParameterSpec.expandOnly(key, boundTo, Crypto.KEY_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has HKDF", e);
    }
  }

  private static byte[] boundTo(Place place, long from, long to) {
    return (place.stream().info().id() + " " + place.partition() + " " + from + " " + to)
        .getBytes(UTF_8);
  }

  // The JDK's cipher is slow until it has been called thousands of times, which large chunks never
  // do.
  private byte[] seal(byte[] key, byte[] boundTo, byte[] content) {
    byte[] nonce = entropy.bytes(Gcm.NONCE_SIZE);
    byte[] sealed =
        ByteBuffer.allocate(nonce.length + content.length + Gcm.TAG_SIZE)
            .put(nonce)
            .put(content)
            .array();
    bound(boundTo).encrypt(key, 0, nonce, sealed, nonce.length, content.length);
    return sealed;
  }

  private static byte[] open(byte[] key, byte[] boundTo, byte[] sealed) {
    int length = sealed.length - Gcm.NONCE_SIZE - Gcm.TAG_SIZE;
    byte[] nonce = Arrays.copyOf(sealed, Gcm.NONCE_SIZE);
    byte[] content = new byte[Math.max(0, length)];
    if (length < 0
        || !bound(boundTo).decrypt(key, 0, nonce, sealed, nonce.length, length, content, 0)) {
      throw Refusal.invalid("A part of the backup does not decrypt. Run `shredlog backup verify`.");
    }
    return content;
  }

  private static Gcm bound(byte[] boundTo) {
    Gcm gcm = Gcm.create();
    gcm.associate(boundTo, 0, boundTo.length);
    return gcm;
  }
}
