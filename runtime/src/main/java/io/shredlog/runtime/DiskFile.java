package io.shredlog.runtime;

import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. */
public interface DiskFile extends AutoCloseable {
  /** The length in bytes. */
  long size();

  /** Fills the rest of the buffer, or throws if the file ends first. */
  void read(long position, ByteBuffer into);

  /** Writes the rest of the buffer. */
  void write(long position, ByteBuffer from);

  /** Shortens the file. */
  void truncate(long size);

  /** Makes every earlier write durable. */
  void sync();

  @Override
  void close();
}
