package io.shredlog.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Shredlog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A known issue has a test that is expected to fail or says not, and every such test a known issue.
 */
class KnownIssuesTest {
  private static final Path ROOT = Path.of(System.getProperty("shredlog.root"));
  private static final String ID = "([a-z]+-\\d+)";

  @Test
  void theReadmeAndTheExpectedFailuresAgree() throws IOException {
    String section = Files.readString(ROOT.resolve("README.md")).split("## Known issues", 2)[1];
    Set<String> tested = new TreeSet<>();
    for (Path script : find("testing/bugs", ".*/" + ID + "\\.py")) {
      tested.addAll(ids("^" + ID, script.getFileName().toString()));
    }
    String marks =
        Shredlog.execute(
                "grep",
                "-rh",
                "--include=*Test.java",
                "--exclude-dir=target",
                "@KnownBug",
                ROOT.toString())
            .out();
    tested.addAll(ids("@KnownBug\\(\"" + ID, marks));

    List<String> lines =
        section
            .lines()
            .filter(line -> line.startsWith("- ") && !line.endsWith("No test shows it."))
            .toList();
    assertThat(lines)
        .allMatch(line -> ids("`" + ID + "`", line).stream().anyMatch(tested::contains));
    assertThat(ids("`" + ID + "`", section)).containsAll(tested);
  }

  private static List<Path> find(String folder, String pattern) throws IOException {
    Pattern wanted = Pattern.compile(pattern);
    try (Stream<Path> all = Files.walk(ROOT.resolve(folder))) {
      return all.filter(path -> wanted.matcher(path.toString()).matches()).toList();
    }
  }

  private static List<String> ids(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(found -> found.group(1)).toList();
  }
}
