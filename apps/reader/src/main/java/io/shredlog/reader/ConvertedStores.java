package io.shredlog.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds a Streams job's stores that keep headers, and once didn't. Such a store gives its old
 * entries just as it gives the opened values that the job has put there since. Only its files
 * differ: RocksDB's options list a column family for each format. Thread-safe.
 */
final class ConvertedStores {
  private static final String OLD_FAMILY = "[CFOptions \"keyValueWithTimestamp\"]";
  private static final String NEW_FAMILY = "[CFOptions \"keyValueWithTimestampAndHeaders\"]";
  private static final Pattern OPTIONS = Pattern.compile("OPTIONS-\\d+");
  private static final String MARK = "shredlog-lacks-headers";

  /** By a job's thread, the stores of the old format. Any may be converted at a rebalance. */
  private final Map<Thread, List<File>> old = Collections.synchronizedMap(new WeakHashMap<>());

  /** Those of this thread's job or, for a query from another thread, of any in the process. */
  List<File> find() {
    return jobThreads()
        .flatMap(thread -> old.computeIfAbsent(thread, ConvertedStores::oldStores).stream())
        .distinct()
        .filter(store -> isMarkedOrHas(store, OLD_FAMILY, NEW_FAMILY))
        .toList();
  }

  /** Even a refused read moves its entry, and Streams drops the old family once that is empty. */
  static void mark(File store) {
    try {
      Files.write(store.toPath().resolve(MARK), new byte[0]);
    } catch (IOException e) {
      throw new ReaderException("Can't write in " + store + ". Delete that folder.", false, e);
    }
  }

  private static Stream<Thread> jobThreads() {
    if (isOfStreams(Thread.currentThread())) {
      return Stream.of(Thread.currentThread());
    }
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    var all = new Thread[2 * root.activeCount()];
    int count = root.enumerate(all);
    return Stream.of(all).limit(count).filter(ConvertedStores::isOfStreams);
  }

  private static boolean isOfStreams(Thread thread) {
    return thread.getClass().getName().startsWith(StateStores.STREAMS);
  }

  /** Streams gives its settings only to a default serde, so the folder is taken from its thread. */
  private static List<File> oldStores(Thread thread) {
    Object owner = field(thread, "taskManager").orElse(thread);
    return field(owner, "stateDirectory").flatMap(state -> field(state, "stateDir")).stream()
        .flatMap(top -> folders(new File(top.toString())))
        .filter(store -> isMarkedOrHas(store, OLD_FAMILY))
        .toList();
  }

  private static Optional<Object> field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      return field.trySetAccessible() ? Optional.ofNullable(field.get(owner)) : Optional.empty();
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  private static Stream<File> folders(File top) {
    return Stream.concat(
        Stream.of(top), filesIn(top).filter(File::isDirectory).flatMap(ConvertedStores::folders));
  }

  private static Stream<File> filesIn(File folder) {
    return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
  }

  private static boolean isMarkedOrHas(File store, String... families) {
    return new File(store, MARK).exists()
        || filesIn(store)
            .map(File::getName)
            .filter(OPTIONS.asMatchPredicate())
            .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()))
            .map(newest -> textOf(new File(store, newest)))
            .filter(options -> Stream.of(families).allMatch(options::contains))
            .isPresent();
  }

  private static String textOf(File options) {
    try {
      return Files.readString(options.toPath(), ISO_8859_1);
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException e) {
      throw new ReaderException("Can't read " + options + ".", false, e);
    }
  }
}
