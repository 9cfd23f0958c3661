package io.shredlog.envos;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Numbers in Linux's shared memory. Where there is none, or it is full, no number is kept. */
final class MachineNotes {
  private static final Path FOLDER = Path.of("/dev/shm");
  private static final boolean USABLE = isInMemory();

  private MachineNotes() {}

  static void write(String name, long value) {
    if (!USABLE) {
      return;
    }
    Path file = fileOf(name);
    if (value == 0 || !store(file, value)) {
      file.toFile().delete();
    }
  }

  static long read(String name) {
    try {
      byte[] bytes = USABLE && isOwn(fileOf(name)) ? Files.readAllBytes(fileOf(name)) : new byte[0];
      return bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  /** One write in place, which a kill can't tear. */
  private static boolean store(Path file, long value) {
    try (var channel =
        FileChannel.open(
            file, isOwn(file) ? Set.of(WRITE) : Set.of(WRITE, CREATE_NEW), PrivateFiles.FILE)) {
      return channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, value), 0) == Long.BYTES;
    } catch (IOException _) {
      return false;
    }
  }

  /** Every user may make files there. */
  private static boolean isOwn(Path file) throws IOException {
    return Files.isRegularFile(file, NOFOLLOW_LINKS)
        && Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS)
            .equals(Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
  }

  private static Path fileOf(String name) {
    return FOLDER.resolve("shredlog-" + name);
  }

  private static boolean isInMemory() {
    try {
      return Files.getFileStore(FOLDER).type().equals("tmpfs");
    } catch (IOException _) {
      return false;
    }
  }
}
