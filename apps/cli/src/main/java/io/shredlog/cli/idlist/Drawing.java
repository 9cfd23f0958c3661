package io.shredlog.cli.idlist;

import io.shredlog.cli.idlist.Sheet.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Takes away what a database's shell or a Markdown table draws around its rows.
 *
 * @param rows those that are left
 * @param skipped the rules, and the count of rows below them
 */
record Drawing(List<Row> rows, List<Row> skipped) {
  private static final Pattern RULE = Pattern.compile("[-=+|:\\h]*[-=]{2}[-=+|:\\h]*");
  private static final Pattern COUNT =
      Pattern.compile("\\(\\d+ \\p{L}[\\p{L} ]*\\)|\\d+ rows? \\p{L}.*");

  /** Takes rows that are not empty. */
  static Drawing around(List<Row> all) {
    var rows = new ArrayList<Row>();
    var skipped = new ArrayList<Row>();
    for (Row row : all) {
      String text = row.raw().strip();
      boolean rule = RULE.matcher(text).matches();
      boolean count = row.equals(all.getLast()) && COUNT.matcher(text).matches();
      (rule || count ? skipped : rows).add(row);
    }
    return new Drawing(rows, skipped);
  }
}
