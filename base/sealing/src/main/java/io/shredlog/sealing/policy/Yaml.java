package io.shredlog.sealing.policy;

import io.shredlog.env.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * Part of a YAML file that a person edits. Comments, anchors and merge keys work. A misspelt or
 * repeated key is never ignored, and every complaint is an invalid {@link Refusal} with its line.
 */
public final class Yaml {
  private static final String MERGE_KEY = "<<";
  private static final Pattern ODD_SPACE = Pattern.compile("[^#]*[\\p{Zs}\\u200b&&[^ ]]");
  private static final int MOST_ALIASES = 10_000;
  private static final int MOST_MERGE_DEPTH = 8;

  private final String file;
  private final String source;
  private final Node node;
  private final int line;

  private Yaml(String file, String source, Node node, Node lineOf) {
    this.file = file;
    this.source = source;
    this.node = node;
    this.line = lineOf.getStartMark().map(Mark::getLine).orElse(0) + 1;
  }

  /** Reads a file's text. Messages call it by the given name, such as "policy". */
  public static Yaml parse(String file, String text) {
    var settings = LoadSettings.builder().setMaxAliasesForCollections(MOST_ALIASES).build();
    try {
      Node root =
          new Compose(settings)
              .composeString(text)
              .orElseThrow(() -> error(file, 1, "The file is empty."));
      return new Yaml(file, text, root, root);
    } catch (MarkedYamlEngineException e) {
      int line = e.getProblemMark().map(Mark::getLine).orElse(0) + 1;
      // The parser may notice such a space only some lines later.
      String hint =
          oddSpace(text, 1, line)
              .orElseGet(() -> hintFor(text.lines().skip(line - 1).findFirst().orElse("")));
      throw error(file, line, "This is not valid YAML (" + e.getProblem().strip() + ")." + hint);
    } catch (YamlEngineException | StackOverflowError e) {
      throw error(file, 1, "This cannot be read as YAML. Check that it is a text file in UTF-8.");
    }
  }

  /** The file's text with one more entry in this map, its root, and no line moved. */
  String withEntry(String key, String value) {
    var map = (MappingNode) node;
    Mark first = map.getValue().getFirst().getKeyNode().getStartMark().orElseThrow();
    boolean inBraces = map.getFlowStyle() == FlowStyle.FLOW;
    Mark place = inBraces ? first : map.getEndMark().orElseThrow();
    int at = source.offsetByCodePoints(0, place.getIndex());
    String before = source.substring(0, at);
    String entry =
        inBraces
            ? "\"%s\": %s, ".formatted(key, value)
            : "%s%s%s: %s\n"
                .formatted(
                    before.endsWith("\n") ? "" : "\n", " ".repeat(first.getColumn()), key, value);
    return before + entry + source.substring(at);
  }

  /** Names the last of these lines to have a space that YAML takes for a letter. */
  private static Optional<String> oddSpace(String text, int first, int last) {
    List<String> lines = text.lines().toList();
    return IntStream.rangeClosed(first, Math.min(last, lines.size()))
        .filter(line -> ODD_SPACE.matcher(lines.get(line - 1)).lookingAt())
        .mapToObj(" Line %d has a no-break space, or one like it. Type an ordinary one."::formatted)
        .reduce((_, later) -> later);
  }

  private static String hintFor(String line) {
    if (line.contains("$") && line.contains("[")) {
      return " Inside a [list], put quotes around a path that has [ or { in it.";
    }
    return line.strip().startsWith("*:") ? " Put quotes around the entity \"*\"." : "";
  }

  /** A complaint about a line of a file. */
  public static Refusal error(String file, int line, String sentence) {
    return Refusal.invalid("Line " + line + " of the " + file + ": " + sentence);
  }

  /** A complaint about this part. */
  public Refusal error(String sentence) {
    return error(file, line, sentence + oddSpace(source, line, line).orElse(""));
  }

  public int line() {
    return line;
  }

  /** A single value, as written. */
  public String text() {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw error("A single value is expected here, not a list or a map.");
  }

  /** A remark for people to read. One with a colon in it is a map to YAML, and is put back. */
  public String flowText() {
    if (node instanceof MappingNode map && map.getValue().size() == 1) {
      NodeTuple entry = map.getValue().getFirst();
      return new Yaml(file, source, entry.getKeyNode(), node).text()
          + ": "
          + new Yaml(file, source, entry.getValueNode(), node).text();
    }
    return text();
  }

  /** A single value that is one of these. */
  public String oneOf(String... allowed) {
    if (!List.of(allowed).contains(text())) {
      throw error(
          "'" + text() + "' is not allowed here. Write " + String.join(" or ", allowed) + ".");
    }
    return text();
  }

  /** A list's items. Anything else counts as a list of one, and nothing as an empty one. */
  public List<Yaml> items() {
    if (node instanceof SequenceNode list) {
      return list.getValue().stream().map(item -> new Yaml(file, source, item, item)).toList();
    }
    return isBlank() ? List.of() : List.of(this);
  }

  /** A map whose keys must all be among these. */
  public Map<String, Yaml> fields(String... known) {
    Map<String, Yaml> fields = entries();
    fields.forEach(
        (key, value) -> {
          if (!List.of(known).contains(key)) {
            throw value.error(
                "'" + key + "' is not a known key. Use " + String.join(", ", known) + ".");
          }
        });
    return fields;
  }

  /** A map with any keys, in the order written. Each value has the line of its key. */
  public Map<String, Yaml> entries() {
    return entries(0);
  }

  private Map<String, Yaml> entries(int mergeDepth) {
    var entries = new LinkedHashMap<String, Yaml>();
    if (isBlank()) {
      return entries;
    }
    if (!(node instanceof MappingNode map) || mergeDepth > MOST_MERGE_DEPTH) {
      throw error("A map of keys and values is expected here.");
    }
    for (NodeTuple entry : map.getValue()) {
      var key = new Yaml(file, source, entry.getKeyNode(), entry.getKeyNode());
      if (entries.put(key.text(), new Yaml(file, source, entry.getValueNode(), entry.getKeyNode()))
          != null) {
        throw key.error("'" + key.text() + "' is repeated. Keep one.");
      }
    }
    Yaml merged = entries.remove(MERGE_KEY);
    if (merged != null) {
      merged.items().forEach(item -> item.entries(mergeDepth + 1).forEach(entries::putIfAbsent));
    }
    return entries;
  }

  private boolean isBlank() {
    return node instanceof ScalarNode scalar
        && scalar.getValue().isEmpty()
        && (scalar.isPlain() || node.getTag().equals(Tag.NULL));
  }
}
