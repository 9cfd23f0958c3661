package io.shredlog.cli;

import io.shredlog.env.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Text for people. */
public final class Text {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

  private Text() {}

  /** Rows in columns, under headings. */
  public static <T> String table(
      List<String> headings, Collection<T> rows, Function<T, List<?>> cells) {
    var lines = new ArrayList<>(List.of(headings));
    rows.forEach(row -> lines.add(cells.apply(row).stream().map(Text::word).toList()));
    int[] widths = new int[headings.size()];
    for (List<String> line : lines) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], line.get(i).length());
      }
    }
    var out = new StringBuilder();
    for (List<String> line : lines) {
      var text = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        text.append(line.get(i)).repeat(' ', widths[i] - line.get(i).length() + 2);
      }
      out.append(text.toString().stripTrailing()).append('\n');
    }
    return out.toString();
  }

  /** A value on one line, spelt as in JSON, with a dash for nothing. */
  public static String word(@Nullable Object value) {
    return switch (value) {
      case null -> "-";
      case Enum<?> constant -> Words.of(constant);
      case Boolean flag -> flag ? "yes" : "no";
      case Long count -> String.format(Locale.ROOT, "%,d", count);
      case Collection<?> items ->
          items.isEmpty() ? "-" : String.join(",", items.stream().map(Text::word).toList());
      default -> value.toString().replace('\n', ' ');
    };
  }

  /** A size, such as {@code 1.5 GB}. */
  public static String bytes(long count) {
    return count < 1e9
        ? String.format(Locale.ROOT, "%.1f MB", (double) count / 1e6)
        : String.format(Locale.ROOT, "%.1f GB", (double) count / 1e9);
  }

  /** A rough length of time, such as {@code 12 min}. */
  public static String seconds(long count) {
    if (count < 90) {
      return Math.max(1, count) + " s";
    }
    return count < 5400
        ? Math.round(count / 60.0) + " min"
        : String.format(Locale.ROOT, "%.1f h", count / 3600.0);
  }

  /** Without the control characters by which a user's text could drive the terminal. */
  static String printable(String text) {
    return CONTROL.matcher(text).replaceAll("?");
  }
}
