package io.shredlog.queue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A class of tests.
 *
 * @param module its module's folder, such as {@code base/raft}
 */
record TestClass(String module, String name) {
  private static final Pattern SOURCE =
      Pattern.compile("([^/]+/[^/]+)/src/test/java/(.+Test)\\.java");

  /** Every class in the tree whose name ends in {@code Test}. */
  static List<TestClass> in(Path root) throws IOException {
    try (Stream<Path> poms = Files.find(root, 3, (path, _) -> path.endsWith("pom.xml"))) {
      return poms.map(pom -> pom.resolveSibling("src/test/java"))
          .filter(Files::isDirectory)
          .<Path>mapMulti((folder, files) -> filesUnder(folder).forEach(files))
          .sorted()
          .map(file -> SOURCE.matcher(root.relativize(file).toString()))
          .filter(Matcher::matches)
          .map(source -> new TestClass(source.group(1), source.group(2).replace('/', '.')))
          .toList();
    }
  }

  private static List<Path> filesUnder(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String simpleName() {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  boolean startsServers() {
    return module.equals("testing/acceptance");
  }

  /** Whether a word on the command line names this class, its module or its layer. */
  boolean isNamedBy(String word) {
    return word.equals(simpleName()) || Path.of(module).startsWith(word);
  }
}
