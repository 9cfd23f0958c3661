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

  private IdNames() {}

  /** Whether a name has a word for an id, or shares one with an id's path. */
  static boolean mayStandFor(String name, List<Step> path) {
    List<String> words = wordsOf(name).toList();
    return words.stream().anyMatch(FOR_IDS::contains)
        || path.stream()
            .flatMap(step -> Stream.ofNullable(step.name()))
            .flatMap(IdNames::wordsOf)
            .anyMatch(words::contains);
  }

  private static Stream<String> wordsOf(String name) {
    return WORD.matcher(name).results().map(word -> word.group().toLowerCase(Locale.ROOT));
  }
}
