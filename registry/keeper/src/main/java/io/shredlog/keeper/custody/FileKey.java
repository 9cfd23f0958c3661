package io.shredlog.keeper.custody;

import io.shredlog.env.Codec;
import io.shredlog.env.Entropy;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.keyring.Crypto;
import java.util.List;

/**
 * The key under which a keeper's share file is encrypted. It is in the clear only in memory, so a
 * change of root rewrites the file with no call to a wrapper.
 */
public final class FileKey {
  /** The share file's second version. Older releases refuse it, and don't take it for damaged. */
  public static final StoredFormat<Locked> FORMAT =
      new StoredFormat<>("SLSH", 2, Codec.cbor(Locked.class));

  private static final byte[] BOUND_TO = {'S', 'L', 'S', 'H'};

  /** The key, as one wrapper has wrapped it. */
  public record Wrapped(String wrapper, byte[] bytes) {}

  /** A whole file of the first version, encrypted under a key that any of the wrappers gives. */
  public record Locked(List<Wrapped> keys, long wrappedAtMillis, byte[] nonce, byte[] ciphertext) {
    /** Throws {@link IllegalArgumentException} for a wrong key. */
    public byte[] open(byte[] key) {
      return Crypto.decrypt(key, nonce, BOUND_TO, ciphertext);
    }
  }

  private final Entropy entropy;
  private final byte[] key;
  private final List<Wrapped> wrapped;
  private final long wrappedAtMillis;

  FileKey(Entropy entropy, byte[] key, List<Wrapped> wrapped, long wrappedAtMillis) {
    this.entropy = entropy;
    this.key = key;
    this.wrapped = wrapped;
    this.wrappedAtMillis = wrappedAtMillis;
  }

  Wrapping wrapping() {
    return new Wrapping(wrapped.stream().map(Wrapped::wrapper).toList(), wrappedAtMillis);
  }

  byte[] lock(byte[] clear) {
    byte[] nonce = entropy.bytes(Crypto.NONCE_BYTES);
    return FORMAT.encode(
        new Locked(wrapped, wrappedAtMillis, nonce, Crypto.encrypt(key, nonce, BOUND_TO, clear)));
  }

  byte[] open(Locked file) {
    return file.open(key);
  }

  void wipe() {
    Crypto.wipe(key);
  }
}
