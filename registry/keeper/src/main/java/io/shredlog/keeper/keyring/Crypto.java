package io.shredlog.keeper.keyring;

import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's primitives, without their checked exceptions. */
public final class Crypto {
  public static final int KEY_BYTES = 32;
  public static final int NONCE_BYTES = 12;

  private static final int TAG_BITS = 128;
  private static final byte[] ZEROS = new byte[1024];

  private Crypto() {}

  /** AES-256-GCM. A key and nonce must never encrypt twice. */
  public static byte[] encrypt(byte[] key, byte[] nonce, byte[] boundTo, byte[] plaintext) {
    return gcm(Cipher.ENCRYPT_MODE, key, nonce, boundTo, plaintext);
  }

  /** Throws {@link IllegalArgumentException} if anything differs from what was encrypted. */
  public static byte[] decrypt(byte[] key, byte[] nonce, byte[] boundTo, byte[] ciphertext) {
    return gcm(Cipher.DECRYPT_MODE, key, nonce, boundTo, ciphertext);
  }

  /** Each puncture wipes kilobytes, and until it is optimised a fill goes byte by byte. */
  public static void wipe(byte[] secret) {
    for (int at = 0; at < secret.length; at += ZEROS.length) {
      System.arraycopy(ZEROS, 0, secret, at, Math.min(ZEROS.length, secret.length - at));
    }
  }

  private static byte[] gcm(int mode, byte[] key, byte[] nonce, byte[] boundTo, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
      cipher.updateAAD(boundTo);
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the key does not fit the bytes", e);
    }
  }
}
