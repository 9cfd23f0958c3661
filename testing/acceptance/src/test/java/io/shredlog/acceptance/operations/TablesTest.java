package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each table of the metadata is a state that every other feature has to allow for. */
class TablesTest {
  /** Lower it when a table goes. Before raising it, look for a design that needs no new one. */
  private static final int MOST_TABLES = 104;

  private static final Pattern DECLARATION = Pattern.compile("static final Table<[^=]+> (\\w+) =");
  private static final Pattern WRITE =
      Pattern.compile("\\.(?:put|delete)\\(\\s*(?:([A-Z]\\w+)\\.)?([A-Z_]+),");

  private static final Set<String> TABLES = new TreeSet<>();
  private static final Map<String, Set<String>> WRITERS = new TreeMap<>();

  @BeforeAll
  static void readTheProduct() throws IOException {
    Path root = Path.of(System.getProperty("shredlog.root"));
    for (String layer : Set.of("control", "registry", "data", "features", "apps")) {
      try (Stream<Path> files = Files.walk(root.resolve(layer))) {
        for (Path file : files.filter(f -> f.toString().contains("/src/main/java/")).toList()) {
          if (Files.isRegularFile(file)) {
            read(file.getFileName().toString().replace(".java", ""), Files.readString(file));
          }
        }
      }
    }
    WRITERS.keySet().retainAll(TABLES);
  }

  private static void read(String type, String source) {
    DECLARATION.matcher(source).results().forEach(one -> TABLES.add(type + "." + one.group(1)));
    WRITE
        .matcher(source)
        .results()
        .map(write -> (write.group(1) == null ? type : write.group(1)) + "." + write.group(2))
        .forEach(table -> WRITERS.computeIfAbsent(table, _ -> new TreeSet<>()).add(type));
  }

  @Test
  void oneClassWritesEach() {
    assertThat(WRITERS).containsEntry("PlaintextCopy.TABLE", Set.of("PlaintextCopy"));
    assertThat(WRITERS).allSatisfy((table, classes) -> assertThat(classes).as(table).hasSize(1));
  }

  @Test
  void thereAreNoMoreOfThem() {
    assertThat(TABLES).contains("StreamInfo.TABLE").hasSizeLessThanOrEqualTo(MOST_TABLES);
  }
}
