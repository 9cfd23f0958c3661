package io.shredlog.sealing;

import io.shredlog.sealing.policy.FieldPath.Step;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** With no schema, only its name can tell a renamed id from a new field. */
final class IdNames {
  private static final Pattern WORD =
      Pattern.compile("\\p{Lu}+s?(?!\\p{Ll})|\\p{Lu}?[\\p{L}&&\\P{Lu}]+");
  private static final Set<String> FOR_IDS =
      Set.of("id", "ids", "uid", "uuid", "guid", "identifier");
  private static final int LONG_WORD = 4;

  private IdNames() {}

  /** Whether a name has a word for an id, or shares one with an id's path. */
  static boolean mayStandFor(String name, List<Step> path) {
    return wordsOf(name).anyMatch(FOR_IDS::contains) || namesPersonOf(name, path);
  }

  /** Whether a name has one of a path's other words. A long one may be run together with more. */
  static boolean namesPersonOf(String name, List<Step> path) {
    List<String> words = wordsOf(name).toList();
    return path.stream()
        .flatMap(IdNames::otherWordsOf)
        .anyMatch(
            wanted ->
                wanted.length() < LONG_WORD
                    ? words.contains(wanted)
                    : words.stream().anyMatch(word -> word.contains(wanted)));
  }

  /** The end of a path that says whose id it is, such as {@code courier.id}. */
  static List<Step> endOf(List<Step> path) {
    int from = Math.max(0, path.size() - 1);
    while (from > 0 && otherWordsOf(path.get(from)).findAny().isEmpty()) {
      from--;
    }
    return path.subList(from, path.size());
  }

  private static Stream<String> otherWordsOf(Step step) {
    return Stream.ofNullable(step.name())
        .flatMap(IdNames::wordsOf)
        .filter(word -> !FOR_IDS.contains(word));
  }

  private static Stream<String> wordsOf(String name) {
    return WORD.matcher(name).results().map(word -> word.group().toLowerCase(Locale.ROOT));
  }
}
