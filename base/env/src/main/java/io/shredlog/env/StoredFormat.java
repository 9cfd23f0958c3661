package io.shredlog.env;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The frame of a small stored file: four letters, a version, the content, and a CRC-32C of all that
 * comes before it.
 */
public record StoredFormat<T>(String magic, int version, Codec<T> codec) {
  private static final int HEADER_BYTES = 8;
  private static final int CHECKSUM_BYTES = 4;

  /** The bytes are not what was written. */
  public static final class DamagedException extends RuntimeException {
    public DamagedException(String name) {
      super(name + " is damaged.");
    }
  }

  /** A later release wrote the bytes. They must be left as they are. */
  public static final class NewerFormatException extends RuntimeException {
    public NewerFormatException(String name, int found, int known) {
      super(
          "%s has format version %d, and this release reads up to %d. Run a later release."
              .formatted(name, found, known));
    }
  }

  public StoredFormat {
    if (magic.length() != 4) {
      throw new IllegalArgumentException("a format is named by four letters");
    }
  }

  /** The framed bytes of a value. */
  public byte[] encode(T value) {
    byte[] content = codec.encode(value);
    var out = ByteBuffer.allocate(HEADER_BYTES + content.length + CHECKSUM_BYTES);
    out.put(magic.getBytes(US_ASCII)).putInt(version).put(content);
    return out.putInt(checksum(out.array())).array();
  }

  /** The version that framed bytes claim, unchecked; or 0 if they are too few. */
  public static int versionOf(byte[] bytes) {
    return bytes.length < HEADER_BYTES ? 0 : ByteBuffer.wrap(bytes).getInt(4);
  }

  /** The value in framed bytes. Errors call them by the name given. */
  public T decode(String name, byte[] bytes) {
    var in = ByteBuffer.wrap(bytes);
    int end = bytes.length - CHECKSUM_BYTES;
    if (end < HEADER_BYTES
        || in.getInt(end) != checksum(bytes)
        || !magic.equals(new String(bytes, 0, 4, US_ASCII))) {
      throw new DamagedException(name);
    }
    if (in.getInt(4) > version) {
      throw new NewerFormatException(name, in.getInt(4), version);
    }
    return codec.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, end));
  }

  /** Atomically and durably replaces a file. */
  public void write(Disk disk, String path, T value) {
    disk.replace(path, encode(value));
  }

  /** A file's value, or nothing if there is no such file. */
  public Optional<T> read(Disk disk, String path) {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(path)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      file.readStored(path, 0, ByteBuffer.wrap(bytes));
      return Optional.of(decode(path, bytes));
    }
  }

  /** Throws if a later release wrote the file. Otherwise it reads only the frame's start. */
  public void refuseIfNewer(Disk disk, String path) {
    var header = ByteBuffer.allocate(HEADER_BYTES);
    try (DiskFile file = disk.open(path)) {
      if (file.size() >= HEADER_BYTES) {
        file.readStored(path, 0, header);
      }
    } catch (DamagedException _) {
      return; // Whoever needs the file will find that.
    }
    if (header.getInt(4) > version) {
      try {
        read(disk, path);
      } catch (DamagedException _) {
        // The version is a damaged one, which whoever needs the file will find.
      }
    }
  }

  private static int checksum(byte[] framed) {
    var crc = new CRC32C();
    crc.update(framed, 0, framed.length - CHECKSUM_BYTES);
    return (int) crc.getValue();
  }

  /** Whether the file is there, and can be read. */
  public boolean isIntact(Disk disk, String path) {
    try {
      return read(disk, path).isPresent();
    } catch (DamagedException _) {
      return false;
    }
  }
}
