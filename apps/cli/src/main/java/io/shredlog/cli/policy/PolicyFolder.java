package io.shredlog.cli.policy;

import io.shredlog.cluster.Objections;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import io.shredlog.sealing.Policy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder with a file {@code STREAM.yaml} for each stream. */
public record PolicyFolder(Path folder) {
  private static final Pattern FILE = Pattern.compile("(.+)\\.ya?ml", Pattern.CASE_INSENSITIVE);

  /** The text of each file whose stream matches, by stream. With no folder, none. */
  public static Map<String, String> read(@Nullable Path folder, List<String> match) {
    return folder == null ? Map.of() : new PolicyFolder(folder).read(new NamePatterns(match));
  }

  private Map<String, String> read(NamePatterns patterns) {
    if (!Files.isDirectory(folder)) {
      throw Refusal.notFound(
          "There is no folder " + folder + ". Give one with a file STREAM.yaml for each stream.");
    }
    var texts = new TreeMap<String, String>();
    var objections = new Objections();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        Matcher name = FILE.matcher(file.getFileName().toString());
        // macOS leaves such a file beside each one that it copies.
        if (name.matches() && patterns.matches(name.group(1)) && !name.group(1).startsWith("._")) {
          objections.check(file.toString(), () -> add(texts, name.group(1), Documents.text(file)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    objections.requireNone("Some policies can't be read.");
    return texts;
  }

  private static void add(Map<String, String> texts, String stream, String text) {
    if (texts.put(stream, Policy.parse(text).text()) != null) {
      throw Refusal.invalid("Its stream has another file too. Remove one.");
    }
  }

  Path fileOf(String stream) {
    return folder.resolve(stream + ".yaml");
  }
}
