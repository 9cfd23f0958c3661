package io.shredlog.sealing;

import static java.util.stream.Collectors.joining;

import io.shredlog.sealing.policy.FieldPath.Step;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** With no schema, only its name can tell a renamed id from a new field. */
final class IdNames {
  private static final Pattern WORD =
      Pattern.compile("\\p{Lu}+s?(?!\\p{Ll})|\\p{Lu}?[\\p{L}&&\\P{Lu}]+");
  private static final Set<String> FOR_IDS =
      Set.of("id", "ids", "uid", "uuid", "guid", "identifier");
  private static final int LONG_WORD = 4;

  /** These say what an id is made of, and not whose it is. */
  private static final Set<String> FOR_KINDS =
      Set.of("email mail phone name username login handle number key code ref address".split(" "));

  /**
   * The names that an id keeps when it moves. For {@code $.trip.courier_id} they are such as {@code
   * courierId}, {@code trip_courier_id}, and {@code id} within {@code courier}.
   */
  record Own(String letters, Pattern spellings) {
    /** The parent is the {@linkplain #lettersOf(String) letters} of the name that is over it. */
    boolean is(String name, Supplier<String> parent) {
      String given = lettersOf(name);
      return !letters.isEmpty()
          && !given.isEmpty()
          && (spellings.matcher(given).matches()
              || ((letters.endsWith(given) || FOR_IDS.contains(given))
                  && isWithin(parent.get(), given)));
    }

    /** No spelling is longer than the pattern, so a long name is never copied. */
    private boolean isWithin(String parent, String given) {
      return parent.length() < spellings.pattern().length()
          && spellings.matcher(parent + given).matches();
    }
  }

  private IdNames() {}

  /** A path that doesn't say whose id it is, such as {@code $.id}, has none. */
  static Own ownOf(List<Step> path) {
    int from = path.size() - 1;
    while (from >= 0 && personIn(path.get(from)).isEmpty()) {
      from--;
    }
    if (from < 0) {
      return new Own("", Pattern.compile(""));
    }
    String before =
        lettersOf(path.subList(0, from)).map(step -> "(?:" + step + ")?").collect(joining());
    String letters = lettersOf(path.subList(from, path.size())).collect(joining());
    String person = personIn(path.get(from)).replaceFirst("(?<=.)s$", "");
    return new Own(
        letters,
        Pattern.compile(
            "%s(?:%s|%ss?(?:%s))".formatted(before, letters, person, String.join("|", FOR_IDS))));
  }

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

  private static String personIn(Step step) {
    return otherWordsOf(step).filter(word -> !FOR_KINDS.contains(word)).collect(joining());
  }

  private static Stream<String> lettersOf(List<Step> path) {
    return path.stream().flatMap(step -> Stream.ofNullable(step.name())).map(IdNames::lettersOf);
  }

  static String lettersOf(String name) {
    return wordsOf(name).collect(joining());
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
