package io.shredlog.cli.links;

import io.shredlog.cli.idlist.Sheet;
import io.shredlog.cli.links.Evidence.Span;
import io.shredlog.cli.links.Family.Row;
import io.shredlog.env.Refusal;
import io.shredlog.env.Words;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/**
 * The table that a reviewer edits, most likely in a spreadsheet. Only its verdicts are taken from
 * it. The ids are the search's own, so a cell that a spreadsheet has changed can name nobody else.
 */
final class PeopleFile {
  static final String NAME = "people.csv";

  /** The doubt of a row that has lacked a verdict. */
  static final String NEW = "new";

  private static final String SEMICOLON = escaped(";");
  private static final List<String> READ = List.of("person", "id", "verdict", "doubt");
  private static final List<String> SHOWN = List.of("first_seen", "last_seen", "found_at");

  /** What a spreadsheet would run as a formula, or take for a number or a date and rewrite. */
  private static final Pattern FRAGILE =
      Pattern.compile(
          "(?![1-9]\\d{0,10}$)([=+@'-].*|[\\d .,:/%eE+-]+|(?i:true|false)|"
              + "(?i:[\\d ./-]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}[ ./-]?\\d{1,4}"
              + "|\\d{1,2}[ ./-]?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)))");

  /** A reviewer's word on a row. */
  enum Verdict {
    YES("yes"),
    NO("no"),
    OPEN("?");

    final String word;

    Verdict(String word) {
      this.word = word;
    }
  }

  /** A row as the file has it. */
  record Line(Row row, Verdict verdict, List<String> doubts) {
    /** Before anyone has looked. */
    static Line of(Row row) {
      boolean isSure =
          row.isOwn() ? !row.doubts().contains(Verdicts.UNCHECKED) : row.doubts().isEmpty();
      return new Line(row, isSure ? Verdict.YES : Verdict.OPEN, row.doubts());
    }
  }

  private record Cells(String person, String id) {
    static Cells of(Row row) {
      return new Cells(escaped(row.person()), escaped(row.id()));
    }
  }

  private record Mark(Verdict verdict, List<String> doubts, long line) {}

  private final Map<Cells, Mark> marks = new HashMap<>();

  /** Refuses a file with a row that is none of these people's. */
  PeopleFile(byte[] bytes, List<Family> families) {
    List<Sheet.Row> rows = Sheet.read(bytes, null).stream().filter(r -> r.filled() > 0).toList();
    int header = 0;
    while (header < rows.size() && !namesOf(rows.get(header)).containsAll(READ)) {
      header++;
    }
    if (header == rows.size()) {
      throw Refusal.invalid(NAME + " needs its header, with the columns " + READ + ".");
    }
    List<String> names = namesOf(rows.get(header));
    if (READ.stream().anyMatch(name -> names.indexOf(name) != names.lastIndexOf(name))) {
      throw Refusal.invalid(NAME + " has one of the columns " + READ + " twice. Rename your own.");
    }
    var known = new HashSet<Cells>();
    families.forEach(family -> family.rows().forEach(row -> known.add(Cells.of(row))));
    var people = new HashMap<String, Family>();
    families.forEach(family -> people.put(escaped(family.person()), family));
    for (int at = 0; at < rows.size(); at++) {
      Sheet.Row row = rows.get(at);
      List<String> cells = READ.stream().map(name -> row.cell(names.indexOf(name))).toList();
      // Release 0.6.0 left semicolons bare.
      var ids =
          new Cells(cells.get(0).replace(";", SEMICOLON), cells.get(1).replace(";", SEMICOLON));
      Family family = people.get(ids.person);
      // Sorting may have put rows above the header, among the lines of a title.
      boolean isTitle = at < header && family == null && verdictIn(cells.get(2)) != Verdict.NO;
      // Where there was no room for all links, later ones may have pushed a row out.
      boolean isDropped = family != null && !family.unfollowed().isEmpty();
      if (known.contains(ids)) {
        take(row.line(), ids, cells.get(2), cells.get(3));
      } else if (!isTitle && !isDropped && !namesOf(row).equals(names)) {
        throw Refusal.invalid(
            "Line %d of %s has the person %s and the id %s, which the search did not find. Change only the verdicts, keep the ids as text, and save it as CSV in UTF-8."
                .formatted(row.line(), NAME, quoted(cells.get(0)), quoted(cells.get(1))));
      }
    }
  }

  private static List<String> namesOf(Sheet.Row row) {
    return row.cells().stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
  }

  private static @Nullable Verdict verdictIn(String cell) {
    return switch (cell.toLowerCase(Locale.ROOT)) {
      case "yes", "y" -> Verdict.YES;
      case "no", "n" -> Verdict.NO;
      case "?", "" -> Verdict.OPEN;
      default -> null;
    };
  }

  private void take(long line, Cells ids, String word, String doubt) {
    Verdict verdict = verdictIn(word);
    if (verdict == null) {
      throw Refusal.invalid(
          "Line %d of %s has the verdict %s. Write yes or no.".formatted(line, NAME, quoted(word)));
    }
    List<String> doubts = List.of(doubt.toLowerCase(Locale.ROOT).split("\\h+"));
    Mark twin = marks.put(ids, new Mark(verdict, doubts, line));
    if (twin != null && twin.verdict != verdict) {
      throw Refusal.invalid(
          "Lines %d and %d of %s give one id two verdicts. Delete one."
              .formatted(twin.line, line, NAME));
    }
  }

  /**
   * A yes counts only beside every doubt that there is now. So it is safe to save an old copy of
   * the file over a newer one.
   */
  Line lineOf(Row row) {
    Mark mark = marks.get(Cells.of(row));
    if (mark != null && mark.verdict != Verdict.OPEN) {
      boolean isOutdated = mark.verdict == Verdict.YES && !mark.doubts.containsAll(row.doubts());
      return new Line(row, isOutdated ? Verdict.OPEN : mark.verdict, row.doubts());
    }
    // A person's own row may have had a no, so its loss shows until it has a verdict again.
    boolean isNew =
        row.doubts().isEmpty() || (row.isOwn() && (mark == null || mark.doubts.contains(NEW)));
    return new Line(row, Verdict.OPEN, (isNew ? row.doubting(NEW) : row).doubts());
  }

  /** Whether the file has that verdict, with those doubts. */
  boolean shows(Line line) {
    Mark mark = marks.get(Cells.of(line.row));
    return mark != null && mark.verdict == line.verdict && mark.doubts.containsAll(line.doubts);
  }

  /** As it is written, or null if the row is missing. */
  @Nullable Verdict verdictOf(Row row) {
    Mark mark = marks.get(Cells.of(row));
    return mark == null ? null : mark.verdict;
  }

  static String text(List<Line> lines) {
    CSVFormat csv = CSVFormat.DEFAULT;
    var text = new StringBuilder(String.join(",", READ) + "," + String.join(",", SHOWN) + "\n");
    for (Line line : lines) {
      Cells ids = Cells.of(line.row);
      Span seen = line.row.seen();
      var cells = new ArrayList<>(List.of(guarded(ids.person), guarded(ids.id)));
      cells.addAll(List.of(line.verdict.word, String.join(" ", line.doubts)));
      cells.addAll(List.of(day(seen, true), day(seen, false), foundAt(line.row)));
      text.append(csv.format(cells.toArray())).append('\n');
    }
    // Without the mark, Excel reads UTF-8 as something else.
    return (text.chars().allMatch(c -> c < 0x80) ? "" : "\ufeff") + text;
  }

  private static String foundAt(Row row) {
    String through =
        row.through().equals(row.person()) ? "" : ", through " + escaped(row.through());
    return row.foundAt().replace(";", SEMICOLON) + through;
  }

  /** An id for a message. It is a customer's text, which must not pass for the command's. */
  static String quoted(String id) {
    return "'" + escaped(id) + "'";
  }

  private static String day(@Nullable Span seen, boolean first) {
    long millis = seen == null ? -1 : first ? seen.first() : seen.last();
    return seen == null
        ? ""
        : Span.isNoDate(millis) ? "undated" : Words.time(millis).replaceFirst("T.*", "");
  }

  private static String guarded(String cell) {
    return FRAGILE.matcher(cell).matches() ? "=\"" + cell + "\"" : cell;
  }

  /** Writes what can't be seen, would not survive, or may end a cell, as JSON's escapes do. */
  private static String escaped(String id) {
    var cell = new StringBuilder();
    for (int at = 0; at < id.length(); at++) {
      char c = id.charAt(at);
      boolean isInner = at > 0 && at < id.length() - 1;
      int type = Character.getType(c);
      if ((c != ' ' || !isInner)
          && ("\\\"`;".indexOf(c) >= 0
              || Character.isSpaceChar(c)
              || type == Character.CONTROL
              || type == Character.FORMAT
              || type == Character.SURROGATE)) {
        cell.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        cell.append(c);
      }
    }
    return cell.toString();
  }
}
