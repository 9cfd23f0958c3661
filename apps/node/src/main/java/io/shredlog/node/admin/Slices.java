package io.shredlog.node.admin;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Passes bytes on a few at a time, and counts them. The JDK's server copies each write into a
 * buffer of twice its size, which it keeps for as long as the connection. Closing it does nothing.
 */
final class Slices extends OutputStream {
  private static final int SLICE_BYTES = 64 << 10;

  private final OutputStream out;
  private final Runnable afterEach;
  private long count;

  Slices(OutputStream out, Runnable afterEach) {
    this.out = out;
    this.afterEach = afterEach;
  }

  long count() {
    return count;
  }

  @Override
  public void write(int one) throws IOException {
    write(new byte[] {(byte) one});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; done += SLICE_BYTES) {
      out.write(bytes, offset + done, Math.min(SLICE_BYTES, length - done));
      afterEach.run();
    }
    count += length;
  }
}
