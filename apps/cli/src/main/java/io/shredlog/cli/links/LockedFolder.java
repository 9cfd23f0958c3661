package io.shredlog.cli.links;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.envos.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A search's folder on the disk, which one command has to itself until it closes this. */
public final class LockedFolder implements PeopleFolder.Files, Closeable {
  private static final String LOCK = ".lock";
  private static final Duration SAVE_EVERY = Duration.ofSeconds(3);

  private final Path folder;
  private final FileChannel lock;

  private LockedFolder(Path folder) throws IOException {
    this.folder = folder;
    lock = FileChannel.open(folder.resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw Refusal.conflict("Another command is using " + folder + ". Wait for it.");
    }
  }

  /** One that has a search. */
  static LockedFolder open(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(PeopleFolder.STATE))) {
      throw Refusal.notFound(
          folder + " has no search. Give the folder that `shredlog person find --out` wrote.");
    }
    return new LockedFolder(folder);
  }

  /** One that has a search, or is new or empty. */
  public static LockedFolder openOrCreate(Path folder) throws IOException {
    if (Files.exists(folder)
        && !Files.exists(folder.resolve(PeopleFolder.STATE))
        && !isUnused(folder)) {
      throw Refusal.conflict(folder + " is not an empty folder. Give a new one.");
    }
    PrivateFiles.createFolders(folder);
    return new LockedFolder(folder);
  }

  private static boolean isUnused(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .allMatch(name -> name.equals(LOCK) || name.startsWith(PeopleFolder.STATE));
    }
  }

  /** Its search, in that cluster. */
  public PeopleFolder search(
      SearchPass.Cluster cluster,
      @Nullable String ref,
      @Nullable Long maxRate,
      Consumer<String> progress) {
    return new PeopleFolder(
        this,
        (ids, rivals) ->
            SearchPass.ofTraces(cluster, ids, rivals, ref, maxRate, Thread::startVirtualThread),
        pass -> progress.accept(pass.describe()),
        SAVE_EVERY);
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    Path file = folder.resolve(name);
    return Files.exists(file) ? Files.readAllBytes(file) : null;
  }

  @Override
  public void write(String name, String text) throws IOException {
    PrivateFiles.write(folder.resolve(name), text);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}
