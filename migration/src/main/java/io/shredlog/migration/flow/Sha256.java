package io.shredlog.migration.flow;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** SHA-256, without its checked exception. */
public final class Sha256 {
  private Sha256() {}

  /** The digest of the parts' remaining bytes. It leaves their positions alone. */
  public static String hex(ByteBuffer... parts) {
    try {
      var sha = MessageDigest.getInstance("SHA-256");
      for (ByteBuffer part : parts) {
        sha.update(part.duplicate());
      }
      return HexFormat.of().formatHex(sha.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
