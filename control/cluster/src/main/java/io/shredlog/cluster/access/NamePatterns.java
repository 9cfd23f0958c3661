package io.shredlog.cluster.access;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/**
 * The patterns of a command's {@code --match}, each as in a {@link Right}. One that begins with
 * {@code !} leaves out what it matches.
 */
public record NamePatterns(List<String> patterns) {
  public NamePatterns {
    if (patterns.stream().allMatch(NamePatterns::excludes)) {
      throw Refusal.invalid("Give a pattern to match, such as 'shop.*' or '*'.");
    }
    patterns.forEach(Right::requirePattern);
  }

  private static boolean excludes(String pattern) {
    return pattern.startsWith("!");
  }

  /** The patterns that take names in. */
  public List<String> included() {
    return patterns.stream().filter(pattern -> !excludes(pattern)).toList();
  }

  /** Those that leave names out, without their {@code !}. */
  public List<String> excluded() {
    return patterns.stream()
        .filter(NamePatterns::excludes)
        .map(pattern -> pattern.substring(1))
        .toList();
  }

  public boolean matches(String name) {
    return patterns.stream().anyMatch(pattern -> Right.matches(pattern, name))
        && excluded().stream().noneMatch(pattern -> Right.matches(pattern, name));
  }

  /**
   * The things that match, in their order. A pattern that matches none is refused, as it is most
   * likely mistyped.
   *
   * @param what fit to follow "No", such as "stream"
   */
  public <T> List<T> select(Collection<T> all, Function<T, String> name, String what) {
    for (String pattern : patterns) {
      if (!excludes(pattern)
          && all.stream().map(name).noneMatch(one -> Right.matches(pattern, one))) {
        throw Refusal.notFound(
            "No %s matches '%s'. A pattern is a name, or a prefix and then *, in quotes for the shell."
                .formatted(what, pattern));
      }
    }
    List<T> found = all.stream().filter(one -> matches(name.apply(one))).toList();
    if (found.isEmpty()) {
      throw Refusal.notFound(
          "No %s is left by the patterns that begin with !. Remove one.".formatted(what));
    }
    return found;
  }

  /** The users' streams that match. */
  public List<StreamInfo> streams(Rows rows) {
    return select(
        rows.all(StreamInfo.TABLE).stream().filter(stream -> !stream.isOwn()).toList(),
        StreamInfo::name,
        "stream");
  }
}
