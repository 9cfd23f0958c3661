package io.shredlog.node;

import com.github.luben.zstd.util.Native;
import io.netty.handler.ssl.OpenSsl;
import io.shredlog.env.Refusal;
import io.shredlog.envos.PrivateFiles;
import io.shredlog.partitions.FetchCodec;
import io.shredlog.sealing.cipher.Gcm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * The libraries that unpack native code into a folder and load it from there. Left to themselves
 * they use the temporary folder, which is often mounted {@code noexec}, and fail at first use.
 */
public final class NativeCode {
  private static final List<String> FOLDER_PROPERTIES =
      List.of(
          "ZstdTempFolder",
          "org.xerial.snappy.tempdir",
          "aircompressor.tmpdir",
          "io.netty.native.workdir",
          "shredlog.native.folder");

  private static final long ROOM_BYTES = 8 << 20;

  private NativeCode() {}

  /**
   * Loads all of it now, so that a node that can't do so never starts.
   *
   * @param freeSome frees some room on the node's disk, which may be the same, or says that it
   *     can't
   */
  static void load(Path otherwise, BooleanSupplier freeSome) throws IOException {
    Path folder = folder(otherwise);
    boolean mayFree = true;
    while (mayFree && folder.toFile().getUsableSpace() < ROOM_BYTES) {
      mayFree = freeSome.getAsBoolean();
    }
    Path own = Files.createTempDirectory(folder, "shredlog-native");
    unpackInto(own);
    try {
      Native.load();
      Snappy.maxCompressedLength(0);
      FetchCodec.load();
      Gcm.create();
      OpenSsl.isAvailable();
    } catch (LinkageError | SnappyError e) {
      throw Refusal.invalid("Native code can't be loaded on this machine: " + e.getMessage());
    } finally {
      try (Stream<Path> files = Files.list(own)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(own);
    }
  }

  /** Has whatever is loaded from now on unpacked into this folder. */
  public static void unpackInto(Path folder) {
    FOLDER_PROPERTIES.forEach(name -> System.setProperty(name, folder.toString()));
  }

  /**
   * The temporary folder if code can run from it, or else the other. Refuses if neither will do.
   */
  public static Path folder(Path otherwise) {
    Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
    if (runsCode(temporary)) {
      return temporary;
    }
    try {
      PrivateFiles.createFolders(otherwise);
    } catch (IOException e) {
      throw noFolder(temporary, otherwise);
    }
    if (!runsCode(otherwise)) {
      throw noFolder(temporary, otherwise);
    }
    return otherwise.toAbsolutePath();
  }

  private static Refusal noFolder(Path temporary, Path otherwise) {
    return Refusal.invalid(
        "Compression needs native code, but %s and %s are mounted noexec or can't be written. Name a folder that allows both with SHREDLOG_JAVA_OPTIONS=-Djava.io.tmpdir=FOLDER."
            .formatted(temporary, otherwise.normalize()));
  }

  private static boolean runsCode(Path folder) {
    // A random name would add the start of a SecureRandom to every command.
    Path probe =
        folder.resolve("shredlog-" + ProcessHandle.current().pid() + "-" + System.nanoTime());
    try {
      Files.createFile(
          probe,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      boolean runs = Files.isExecutable(probe);
      Files.delete(probe);
      return runs;
    } catch (IOException e) {
      return false;
    }
  }
}
