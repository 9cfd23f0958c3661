package io.shredlog.scenarios;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Shows that the simulations catch real bugs. Each bug in {@code planted-bugs.txt} is edited into a
 * copy of the production source, which is compiled and put first on a simulation's class path. So
 * the product itself has no switch that breaks it.
 */
final class PlantedBugs {
  private static final Path LIST = Path.of("testing", "scenarios", "planted-bugs.txt");
  private static final Pattern HEADING =
      Pattern.compile("(raft|system|kafka|table|lives|people|transfer|recovery) (\\d+): (.+)");
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private record Bug(
      String scenario, String seeds, String name, String symptom, List<String> edits) {}

  private final Path root;

  /** Works on the sources of the checkout in that folder. */
  PlantedBugs(Path root) {
    this.root = root;
  }

  /** Compiles every bug, and fails if one no longer fits the source. Gives their names. */
  List<String> compileAll(Path folder) throws IOException {
    var names = new ArrayList<String>();
    for (Bug bug : read()) {
      compile(bug, folder);
      names.add(bug.name());
    }
    return names;
  }

  /** Tries the bugs whose names contain the text, and gives whether every one was caught. */
  boolean areCaught(String named) throws IOException, InterruptedException {
    boolean all = true;
    for (Bug bug : read()) {
      if (bug.name().contains(named)) {
        Optional<String> failure = plant(bug);
        System.out.println((failure.isPresent() ? "caught: " : "MISSED: ") + bug.name());
        failure.ifPresent(line -> System.out.println("    " + line));
        all &= failure.isPresent();
      }
    }
    return all;
  }

  private List<Bug> read() throws IOException {
    var bugs = new ArrayList<Bug>();
    for (Iterator<String> lines = Files.readAllLines(root.resolve(LIST)).iterator();
        lines.hasNext(); ) {
      String line = lines.next();
      Matcher heading = HEADING.matcher(line);
      if (heading.matches()) {
        String symptom = lines.next().substring("shown by: ".length());
        bugs.add(
            new Bug(
                heading.group(1), heading.group(2), heading.group(3), symptom, new ArrayList<>()));
      } else if (line.startsWith("  ")) {
        bugs.getLast().edits().add(line.strip());
      }
    }
    return bugs;
  }

  private Optional<String> plant(Bug bug) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("planted");
    try {
      compile(bug, folder);
      return simulate(bug, folder);
    } finally {
      try (Stream<Path> files = Files.walk(folder)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  private void compile(Bug bug, Path folder) throws IOException {
    var javac = new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", folder.toString()));
    for (Map.Entry<Path, String> source : edited(bug).entrySet()) {
      javac.add(
          Files.writeString(folder.resolve(source.getKey().getFileName()), source.getValue())
              .toString());
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException("'" + bug.name() + "' does not compile");
    }
  }

  private Map<Path, String> edited(Bug bug) throws IOException {
    var sources = new LinkedHashMap<Path, String>();
    for (int i = 0; i < bug.edits().size(); i += 3) {
      String name = bug.edits().get(i);
      Path file = sourceOf(name);
      String source =
          sources.containsKey(file) ? sources.get(file) : Files.readString(root.resolve(file));
      String old = bug.edits().get(i + 1).substring(2);
      Matcher found =
          Pattern.compile(
                  Arrays.stream(old.split("\\s+")).map(Pattern::quote).collect(joining("\\s*")))
              .matcher(source);
      if (!found.find()) {
        throw new IllegalStateException(
            file + " no longer has `" + old + "`. Update " + LIST + ".");
      }
      sources.put(
          file, found.replaceFirst(Matcher.quoteReplacement(bug.edits().get(i + 2).substring(1))));
    }
    return sources;
  }

  /** The file of a class, in whichever module has it. */
  private Path sourceOf(String name) throws IOException {
    try (Stream<Path> modules = Files.walk(root, 2)) {
      return modules
          .map(module -> module.resolve("src/main/java/io/shredlog/" + name + ".java"))
          .filter(Files::exists)
          .findAny()
          .orElseThrow(() -> new IllegalStateException("no class " + name));
    }
  }

  private static Optional<String> simulate(Bug bug, Path classes)
      throws IOException, InterruptedException {
    Process run =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "-XX:-StackTraceInThrowable",
                "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors(),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-D" + Main.SYMPTOM + "=" + bug.symptom(),
                "-cp",
                classes + ":" + CLASS_PATH,
                Main.class.getName(),
                bug.scenario(),
                "0",
                bug.seeds())
            .redirectErrorStream(true)
            .start();
    try (var output = run.inputReader()) {
      List<String> failures = output.lines().filter(line -> line.startsWith("FAILED")).toList();
      run.waitFor();
      return failures.stream().filter(line -> isDueTo(bug, line)).findFirst();
    }
  }

  /** The failure must be of the expected kind, on a seed that the real code passes. */
  private static boolean isDueTo(Bug bug, String failure) {
    long seed = Long.parseLong(failure.split("[ :]", -1)[2]);
    return Pattern.compile(bug.symptom()).matcher(failure).find()
        && Main.run(Scenario.named(bug.scenario()).orElseThrow(), seed, 1, new Coverage())
            .isEmpty();
  }
}
