package io.shredlog.cli.idlist;

import io.shredlog.cli.idlist.Sheet.Row;
import io.shredlog.env.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ids in a file from a spreadsheet or a ticket system. An erasure can't be undone, so where the
 * file could mean two things it is refused.
 *
 * @param ids without any spaces around them
 * @param written the same cells as the file has them
 * @param remarks every line that was passed over, and which column was used
 */
public record IdList(List<String> ids, List<String> written, List<String> remarks) {
  private static final int HEADER_WITHIN_ROWS = 10;
  private static final String PERSON =
      "(person|customer|user|buyer|seller|courier|member|account|client|subject|datasubject)";
  private static final Pattern PERSON_COLUMN = Pattern.compile(PERSON + "(ids?|uuid|number|no)");
  private static final Pattern BARE_ID_COLUMN = Pattern.compile("(uu)?ids?|identifier");
  private static final Pattern OTHER_USUAL_COLUMN =
      Pattern.compile(PERSON + "s?|people|email|emailaddress|username");
  // Beside these, a bare "id" may be a ticket's or an order's.
  private static final Pattern RIVAL_COLUMN =
      Pattern.compile(".+id|.*(ticket|order|requester).*|subject|status|" + PERSON);
  private static final Pattern ROUNDED =
      Pattern.compile("(.*:)?-?\\d+([.,]\\d+[eE][+-]?|[eE][+-])\\d+");

  private static final Pattern GROUPED =
      Pattern.compile("(.*:)?-?[1-9]\\d{0,2}([.,'\\h])\\d{3}(\\2\\d{3})*");
  private static final Pattern IP_ADDRESS = Pattern.compile("(.*:)?\\d{1,3}(\\.[12]\\d\\d){3}");

  private static final Pattern NO_WORD = Pattern.compile("[\\d@]");
  private static final Pattern BARS = Pattern.compile("^\\||\\|$|\\h\\|\\h");

  /** A spreadsheet's mark of text, a mail program's name or link, a bullet, or a list's number. */
  private static final Pattern DRESSED =
      Pattern.compile(
          "^['\u2018\u2019\u201c`]|<.+>$|(?i:^mailto:)|^([-*#\u2022\u2013]|\\d+[.)])\\h");

  /** What the user said about the file, where they did. */
  public record Hints(
      @Nullable String column, @Nullable Boolean header, @Nullable Character delimiter) {}

  /** The column of ids, and the index of the row that names it, or -1. */
  private record Layout(int column, int headerRow) {}

  /** Reads the whole file, or refuses it. */
  public static IdList read(byte[] bytes, Hints hints) {
    List<Row> all = Sheet.read(bytes, hints.delimiter);
    List<Row> filled = all.stream().filter(row -> row.filled() > 0).toList();
    Drawing drawing = Drawing.around(filled);
    List<Row> rows = drawing.rows();
    // A decimal comma splits a rounded number in two.
    rows.forEach(row -> refuseIfRounded(String.join(",", row.cells()), "Line " + row.line()));
    var list = new IdList(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    if (!rows.isEmpty()) {
      Layout layout = layoutOf(rows, hints);
      requireNoUnknownHeader(rows, layout, hints);
      list.take(rows, layout);
    }
    if (list.ids.isEmpty()) {
      throw Refusal.invalid("The file holds no ids. Check the file, or --column.");
    }
    drawing.skipped().forEach(list::skip);
    if (filled.size() < all.size()) {
      list.remarks.add(
          all.stream()
              .filter(row -> row.filled() == 0)
              .map(row -> Long.toString(row.line()))
              .collect(Collectors.joining(", ", "Skipped, with no id: line ", ".")));
    }
    return list;
  }

  /** Refuses an id such as 12.000, which a spreadsheet writes for 12000, and which means 12. */
  public void refuseGroupedDigits() {
    for (String id : ids) {
      if (mayBeANumber(id) && GROUPED.matcher(id).matches() && !IP_ADDRESS.matcher(id).matches()) {
        throw Refusal.invalid(
            "The id %s looks like a number with its thousands marked. Export the column as text or, if the ids are written so, add --grouped-digits."
                .formatted(id));
      }
    }
  }

  /** Refuses an id with more around it, as a list that was made by hand has. It matches nobody. */
  public void refuseDressedIds() {
    boolean fewHaveSpaces = 2 * ids.stream().filter(id -> id.contains(" ")).count() < ids.size();
    for (String id : ids) {
      if (isPlain(id)) {
        continue;
      }
      if (BARS.matcher(id).find()) {
        throw Refusal.invalid(
            "'%s' looks like a row of a table. Give --delimiter '|' or, if the ids are written so, --as-written."
                .formatted(id));
      } else if (DRESSED.matcher(id).find() || (fewHaveSpaces && id.contains(" "))) {
        throw Refusal.invalid(
            "The line with %s seems to hold more than an id. Leave only the id or, if it is written so, add --as-written."
                .formatted(id));
      }
    }
  }

  /** The id, unless it can't be what was meant. */
  public static String checked(String id, String where) {
    refuseIfRounded(id, where);
    if (id.isEmpty()) {
      throw Refusal.invalid(where + " is empty. Give an id such as 17 or courier:17.");
    }
    if (id.chars().anyMatch(c -> c == '\ufffd' || c == '\n' || c == '\r')) {
      throw Refusal.invalid(
          where + " has a line break, or bytes that aren't UTF-8, in its id. Save it as UTF-8.");
    }
    return id;
  }

  private void take(List<Row> rows, Layout layout) {
    Row header = layout.headerRow < 0 ? null : rows.get(layout.headerRow);
    if (header != null && header.filled() > 1) {
      remarks.add("Reading ids from the column '" + header.cell(layout.column) + "'.");
    }
    boolean severalColumns = rows.stream().anyMatch(row -> row.filled() > 1);
    Row model =
        header != null
            ? header
            : rows.stream()
                .filter(row -> !row.cell(layout.column).isEmpty())
                .findFirst()
                .orElse(rows.getFirst());
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      String id = row.cell(layout.column);
      boolean repeatsHeader =
          header != null && header.filled() > 1 && row.cells().equals(header.cells());
      boolean misshapen = severalColumns && row.cells().size() != model.cells().size();
      // A stray delimiter may have shifted an empty cell into the column. A lone cell is a remark.
      boolean noId = id.isEmpty() && !(misshapen && row.filled() > 1);
      if (index <= layout.headerRow || noId || repeatsHeader) {
        skip(row);
      } else if (misshapen) {
        throw Refusal.invalid(
            "Line %d has %s columns than %s, so --column can't be trusted. Correct the file."
                .formatted(
                    row.line(),
                    row.cells().size() > model.cells().size() ? "more" : "fewer",
                    header == null ? "line " + model.line() : "the header"));
      } else if (row.hasStrayQuote(layout.column)) {
        throw Sheet.strayQuote(row.line());
      } else {
        ids.add(checked(id, "Line " + row.line()));
        written.add(row.written().get(layout.column));
      }
    }
  }

  private void skip(Row row) {
    remarks.add("Skipped line " + row.line() + ": " + String.join(", ", row.cells()));
  }

  /** A header in any language has no digit or address in it, where the ids below it all do. */
  private static void requireNoUnknownHeader(List<Row> rows, Layout layout, Hints hints) {
    List<String> cells =
        rows.stream().map(row -> row.cell(layout.column)).filter(id -> !id.isEmpty()).toList();
    if (layout.headerRow < 0
        && hints.header == null
        && cells.size() > 1
        && !NO_WORD.matcher(cells.getFirst()).find()
        && cells.stream().skip(1).allMatch(id -> NO_WORD.matcher(id).find())) {
      throw Refusal.invalid(
          "'%s' is unlike the ids below it. If it is a header, give --header; if not, --no-header."
              .formatted(cells.getFirst()));
    }
  }

  private static Layout layoutOf(List<Row> rows, Hints hints) {
    List<Row> top = rows.subList(0, Math.min(rows.size(), HEADER_WITHIN_ROWS));
    if (hints.column != null) {
      return chosen(top, hints.column, hints.header);
    }
    int first = columnsWhere(rows.getFirst(), cell -> !cell.isEmpty()).getFirst();
    if (rows.stream().allMatch(row -> row.filled() == 1 && !row.cell(first).isEmpty())) {
      return oneColumn(top, first, hints.header);
    }
    for (int index = 0; index < top.size() && !Boolean.FALSE.equals(hints.header); index++) {
      Row row = top.get(index);
      List<Integer> people = columnsNamed(row, PERSON_COLUMN);
      List<Integer> bare = columnsNamed(row, BARE_ID_COLUMN);
      if (people.size() + bare.size() == 0) {
        continue;
      }
      if (people.size() == 1 && bare.isEmpty()) {
        return new Layout(people.getFirst(), index);
      }
      if (bare.size() == 1
          && people.isEmpty()
          && columnsNamed(row, RIVAL_COLUMN).stream().allMatch(bare::contains)) {
        return new Layout(bare.getFirst(), index);
      }
      throw Refusal.invalid(
          "It isn't clear which of the columns %s holds people's ids. Choose with --column NAME."
              .formatted(row.cells()));
    }
    throw Refusal.invalid(
        "The file has several columns, and none is named as people's ids. Choose with --column NAME,"
            + " or --column NUMBER.");
  }

  private static Layout oneColumn(List<Row> top, int column, @Nullable Boolean header) {
    if (Boolean.FALSE.equals(header)) {
      return new Layout(column, -1);
    }
    int named = 0;
    while (named < top.size()
        && !isUsualName(top.get(named).cell(column))
        && top.get(named).cell(column).contains(" ")) {
      named++;
    }
    if (named == top.size() || !isUsualName(top.get(named).cell(column))) {
      return new Layout(column, header == null ? -1 : 0);
    }
    if (named > 0 && header == null) {
      throw Refusal.invalid(
          "Line %d looks like a header below a title. If it is, give --column '%s'; if not, --no-header."
              .formatted(top.get(named).line(), top.get(named).cell(column)));
    }
    return new Layout(column, named);
  }

  private static Layout chosen(List<Row> top, String column, @Nullable Boolean header) {
    if (column.matches("[1-9]\\d{0,3}")) {
      int number = Integer.parseInt(column) - 1;
      int named =
          IntStream.range(0, top.size())
              .filter(
                  index ->
                      !Boolean.FALSE.equals(header) && isUsualName(top.get(index).cell(number)))
              .findFirst()
              .orElse(Boolean.TRUE.equals(header) ? 0 : -1);
      return new Layout(number, named);
    }
    for (int index = 0; index < top.size(); index++) {
      List<Integer> matches =
          columnsWhere(top.get(index), cell -> plain(cell).equals(plain(column)));
      if (matches.size() > 1) {
        throw Refusal.invalid("Two columns are named '" + column + "'. Give --column NUMBER.");
      }
      if (matches.size() == 1) {
        return new Layout(matches.getFirst(), index);
      }
    }
    throw Refusal.invalid("No column is named '" + column + "'. Check --column against the file.");
  }

  private static void refuseIfRounded(String id, String where) {
    if (mayBeANumber(id) && ROUNDED.matcher(id).matches()) {
      throw Refusal.invalid(
          "%s has an id that a spreadsheet has rounded (%s). Export the column as text."
              .formatted(where, id));
    }
  }

  // These two spare most of a long list's ids the patterns, which took half of the time to read it.
  private static boolean mayBeANumber(String id) {
    for (int at = id.lastIndexOf(':') + 1; at < id.length(); at++) {
      char next = Character.toLowerCase(id.charAt(at));
      if (next >= 'a' && next <= 'z' && next != 'e') {
        return false;
      }
    }
    return true;
  }

  private static boolean isPlain(String id) {
    for (int at = 0; at < id.length(); at++) {
      char next = id.charAt(at);
      if (!Character.isLetterOrDigit(next) && (at == 0 || "-_.@".indexOf(next) < 0)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isUsualName(String cell) {
    return List.of(PERSON_COLUMN, BARE_ID_COLUMN, OTHER_USUAL_COLUMN).stream()
        .anyMatch(names -> names.matcher(plain(cell)).matches());
  }

  private static List<Integer> columnsNamed(Row row, Pattern names) {
    return columnsWhere(row, cell -> names.matcher(plain(cell)).matches());
  }

  private static List<Integer> columnsWhere(Row row, Predicate<String> test) {
    return IntStream.range(0, row.cells().size())
        .filter(c -> test.test(row.cell(c)))
        .boxed()
        .toList();
  }

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\s_.-]", "");
  }
}
