package io.shredlog.cli.idlist;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.Padding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.jspecify.annotations.Nullable;

/** Reads a spreadsheet's text export into rows of cells, whatever its encoding and delimiter. */
public final class Sheet {
  private static final List<Character> DELIMITERS = List.of('\t', ';', ',');
  private static final List<String> UTF_16_MARKS = List.of("feff", "fffe");
  private static final Pattern EXCEL_HINT = Pattern.compile("sep=(.)\\r?\\n");
  // A list that was copied from a ticket may come with these around it.
  private static final Pattern CODE_FENCE = Pattern.compile("```\\w*");
  // Excel's way of keeping leading zeros.
  private static final Pattern TEXT_FORMULA = Pattern.compile("^=\"(.*)\"$");

  /**
   * The trimmed cells of the row that starts at a line.
   *
   * @param written the same cells with their padding
   * @param raw its lines as the file has them
   */
  public record Row(long line, List<String> cells, List<String> written, String raw) {
    /** A quotation mark that is meant is doubled, in a cell that is quoted. */
    boolean hasStrayQuote(int column) {
      String cell = cell(column);
      return cell.contains("\"") && !raw.contains(cell.replace("\"", "\"\""));
    }

    public String cell(int column) {
      return column < cells.size() ? cells.get(column) : "";
    }

    public long filled() {
      return cells.stream().filter(cell -> !cell.isEmpty()).count();
    }
  }

  private Sheet() {}

  public static List<Row> read(byte[] bytes, @Nullable Character delimiter) {
    String text = decode(bytes);
    Matcher hint = EXCEL_HINT.matcher(text);
    if (hint.lookingAt()) {
      return parse(text.substring(hint.end(1)), hint.group(1).charAt(0));
    }
    return delimiter != null ? parse(text, delimiter) : parseWithBestDelimiter(text);
  }

  // Bytes that aren't UTF-8 become U+FFFD, which matters only if they are in an id.
  private static String decode(byte[] bytes) {
    boolean utf16 =
        bytes.length > 1 && UTF_16_MARKS.contains(HexFormat.of().formatHex(bytes, 0, 2));
    String text = new String(bytes, utf16 ? UTF_16 : UTF_8);
    if (text.indexOf(0) >= 0) {
      throw Refusal.invalid("The file is not text. Save it as CSV, in UTF-8.");
    }
    return text.startsWith("\ufeff") ? text.substring(1) : text;
  }

  private static List<Row> parseWithBestDelimiter(String text) {
    List<Row> best = null;
    Refusal failure = null;
    long mostSplit = 0;
    boolean tied = false;
    for (char delimiter : DELIMITERS) {
      if (text.indexOf(delimiter) < 0) {
        continue;
      }
      try {
        List<Row> rows = parse(text, delimiter);
        long split = rows.stream().filter(row -> row.cells.size() > 1).count();
        tied = split < mostSplit ? tied : split == mostSplit && split > 0;
        if (best == null || split > mostSplit) {
          best = rows;
          mostSplit = split;
        }
      } catch (Refusal malformed) {
        failure = malformed;
      }
    }
    if (tied) {
      throw Refusal.invalid(
          "The file's columns could be separated in more than one way. Give --delimiter and --column.");
    }
    if (mostSplit == 0 && failure != null) {
      throw failure;
    }
    return best != null ? best : parse(text, ',');
  }

  private static List<Row> parse(String text, char delimiter) {
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreEmptyLines(false)
            .setIgnoreSurroundingSpaces(true)
            .get();
    // A cell and its delimiter. The group is the cell, unless that is quoted.
    Pattern cell =
        Pattern.compile(
            "\\G(?:[\\s&&[^%1$s]]*+(?:\"[^\"]*+\")++[^%1$s]*+|([^%1$s]*+))%1$s?"
                .formatted("\\x{%x}".formatted((int) delimiter)));
    var rows = new ArrayList<Row>();
    long line = 1;
    try (CSVParser parser = CSVParser.parse(text, format)) {
      List<String> lines = text.lines().toList();
      for (var records = parser.iterator(); records.hasNext(); ) {
        List<String> parsed = records.next().toList();
        int end = (int) Math.min(lines.size(), Math.max(line, parser.getCurrentLineNumber()));
        String raw = String.join("\n", lines.subList(Math.min(end, (int) line - 1), end));
        List<String> written = withPadding(parsed, cell.matcher(raw));
        rows.add(new Row(line, written.stream().map(Sheet::trim).toList(), written, raw));
        line = parser.getCurrentLineNumber() + 1;
      }
    } catch (IOException | UncheckedIOException _) {
      throw strayQuote(line);
    }
    return rows;
  }

  static Refusal strayQuote(long line) {
    return Refusal.invalid(
        "Line " + line + " has a quotation mark out of place. Correct the file.");
  }

  /** The parser must drop spaces around quotes, and then drops those around other cells too. */
  private static List<String> withPadding(List<String> parsed, Matcher raw) {
    var written = new ArrayList<String>(parsed.size());
    for (String cell : parsed) {
      String whole = raw.find() && raw.group(1) != null ? raw.group(1) : cell;
      written.add(whole.contains("=") ? withoutFormula(whole) : whole);
    }
    return written;
  }

  private static String withoutFormula(String cell) {
    Matcher formula = TEXT_FORMULA.matcher(Padding.strip(cell));
    return formula.matches() ? formula.group(1) : cell;
  }

  private static String trim(String cell) {
    String bare = Padding.strip(cell);
    return bare.startsWith("`") && CODE_FENCE.matcher(bare).matches() ? "" : bare;
  }
}
