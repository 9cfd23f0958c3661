package io.shredlog.envos;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The calls on files that only Linux has. Loading this class elsewhere fails. */
final class LinuxFiles {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int O_WRONLY_CLOEXEC = 0x80001;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int SYNC_FILE_RANGE_WRITE = 2;

  private static final MethodHandle OPEN =
      Libc.link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle ADVISE =
      Libc.link(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle ALLOCATE =
      Libc.link(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle SYNC_RANGE =
      Libc.link(
          "sync_file_range",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private LinuxFiles() {}

  /** Drops the file's clean pages, if it is there. */
  static void dropCache(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (file >= 0) {
        int _ = (int) ADVISE.invokeExact(file, 0L, 0L, POSIX_FADV_DONTNEED);
        int _ = (int) CLOSE.invokeExact(file);
      }
    } catch (Throwable e) {
      throw new LinkageError("posix_fadvise", e);
    }
  }

  /** Waits for nothing, and so leaves any failure to be reported by the file's next sync. */
  static void startWriting(Path path, long from, long to) {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (file >= 0) {
        int _ = (int) SYNC_RANGE.invokeExact(file, from, to - from, SYNC_FILE_RANGE_WRITE);
        int _ = (int) CLOSE.invokeExact(file);
      }
    } catch (Throwable e) {
      throw new LinkageError("sync_file_range", e);
    }
  }

  /** Gives the file blocks up to this size without changing its length. False if that fails. */
  static boolean allocate(Path path, long size) {
    try (Arena arena = Arena.ofConfined()) {
      int file = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_WRONLY_CLOEXEC);
      if (file < 0) {
        return false;
      }
      int result = (int) ALLOCATE.invokeExact(file, FALLOC_FL_KEEP_SIZE, 0L, size);
      int _ = (int) CLOSE.invokeExact(file);
      return result == 0;
    } catch (Throwable e) {
      throw new LinkageError("fallocate", e);
    }
  }
}
