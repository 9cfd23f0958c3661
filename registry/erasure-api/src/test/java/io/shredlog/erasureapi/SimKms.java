package io.shredlog.erasureapi;

import io.shredlog.env.Env;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.custody.KeyWrapper;
import io.shredlog.keeper.keyring.Crypto;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A KMS whose key has versions, as Vault's transit engine's does. */
final class SimKms {
  enum Mood {
    WELL,
    SLOW,
    DOWN,
    /** It answers, with a bit flipped. */
    WRONG
  }

  private static final int HEADER_BYTES = Integer.BYTES + Crypto.NONCE_BYTES;

  Mood mood = Mood.WELL;
  int calls;

  private final SimWorld world;
  private final String name;
  private final TreeMap<Integer, byte[]> versions = new TreeMap<>();

  SimKms(SimWorld world, String name) {
    this.world = world;
    this.name = name;
    rotate();
  }

  void rotate() {
    versions.put(versions.isEmpty() ? 1 : versions.lastKey() + 1, random(Crypto.KEY_BYTES));
  }

  /** Destroys every version but the latest. */
  void trim() {
    versions.headMap(versions.lastKey()).clear();
  }

  KeyWrapper wrapper(Env env, boolean unwrapOnly) {
    return new KeyWrapper() {
      @Override
      public String name() {
        return name;
      }

      @Override
      public boolean unwrapOnly() {
        return unwrapOnly;
      }

      @Override
      public CompletableFuture<byte[]> wrap(byte[] key) {
        return answer(env, () -> encrypt(key));
      }

      @Override
      public CompletableFuture<byte[]> unwrap(byte[] wrapped) {
        return answer(env, () -> decrypt(wrapped));
      }
    };
  }

  /** Throws {@link IllegalArgumentException} if it can't. */
  byte[] decrypt(byte[] wrapped) {
    byte[] key = versions.getOrDefault(ByteBuffer.wrap(wrapped).getInt(), new byte[32]);
    return Crypto.decrypt(
        key,
        Arrays.copyOfRange(wrapped, Integer.BYTES, HEADER_BYTES),
        new byte[0],
        Arrays.copyOfRange(wrapped, HEADER_BYTES, wrapped.length));
  }

  private byte[] encrypt(byte[] key) {
    byte[] nonce = random(Crypto.NONCE_BYTES);
    byte[] sealed = Crypto.encrypt(versions.lastEntry().getValue(), nonce, new byte[0], key);
    return ByteBuffer.allocate(HEADER_BYTES + sealed.length)
        .putInt(versions.lastKey())
        .put(nonce)
        .put(sealed)
        .array();
  }

  private CompletableFuture<byte[]> answer(Env env, Supplier<byte[]> work) {
    calls++;
    return env.threads()
        .controlLoop()
        .sleep(Duration.ofMillis(world.random().nextInt(1, mood == Mood.SLOW ? 30_000 : 50)))
        .thenApply(
            _ -> {
              if (mood == Mood.DOWN) {
                throw Refusal.unavailable("The KMS is down.");
              }
              try {
                byte[] answer = work.get();
                if (mood == Mood.WRONG) {
                  answer[world.random().nextInt(answer.length)] ^= 1;
                }
                return answer;
              } catch (IllegalArgumentException _) {
                throw Refusal.invalid("The KMS has no such key.");
              }
            });
  }

  private byte[] random(int count) {
    byte[] bytes = new byte[count];
    world.random().nextBytes(bytes);
    return bytes;
  }
}
