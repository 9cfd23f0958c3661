package io.shredlog.cli.links;

import static io.shredlog.cli.links.PeopleFile.Verdict.NO;
import static io.shredlog.cli.links.PeopleFile.Verdict.OPEN;
import static io.shredlog.cli.links.PeopleFile.Verdict.YES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cli.links.Family.Row;
import io.shredlog.cli.links.PeopleFile.Line;
import io.shredlog.cli.links.PeopleFile.Verdict;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeopleFileTest {
  private static final String HEADER = "person,id,verdict,doubt\n";

  private static Row row(String id, String... doubts) {
    return new Row("17", id, "17", List.of(doubts), "orders", null);
  }

  private static List<Verdict> read(String text, Row... rows) {
    var file = new PeopleFile(text.getBytes(UTF_8), List.of(new Family(List.of(rows), Set.of())));
    return Stream.of(rows).map(row -> file.lineOf(row).verdict()).toList();
  }

  @Test
  void anyIdSurvivesTheFileAndNoneIsAFormula() {
    Row[] rows =
        Stream.of(
                "007",
                "+4477",
                "=cmd()",
                "@x",
                "-1",
                "1e5",
                "12345678901234567",
                "a,b",
                "a;b",
                " a",
                "a ",
                "a",
                "a\tb",
                "a\nb",
                "\"q\"",
                "é",
                "😀",
                "\ud800",
                "a\\u0020",
                "```",
                "'x",
                "TRUE",
                "#1",
                "id",
                "\u200bz")
            .map(PeopleFileTest::row)
            .toArray(Row[]::new);
    String text = PeopleFile.text(Stream.of(rows).map(Line::of).toList());

    assertThat(read(text, rows)).containsOnly(YES);
    assertThat(text).contains("\"=\"\"007\"\"\"", "\"=\"\"=cmd()\"\"\"", "\n17,a,yes");
  }

  @Test
  void aSpreadsheetMayReorderItAndAddToIt() {
    String text =
        "Reviewed in May;;;;\r\nNote;ID;Person;Doubt;Verdict\r\n;;;;\r\nok;b;17;outside; Yes\r\n;007;17;;N\r\n";

    assertThat(read(text, row("007"), row("b", "outside"))).containsExactly(NO, YES);
  }

  @Test
  void noSeparatorMakesAFormulaOrADateOfAnId() {
    Row[] rows = {row("a;=6*7;b"), row("MAR1"), row("1-sep")};
    String text = PeopleFile.text(Stream.of(rows).map(Line::of).toList());

    assertThat(text).doesNotContain(";").contains("=\"\"MAR1", "=\"\"1-sep");
    assertThat(read(text, rows)).containsOnly(YES);
    // As release 0.6.0 wrote it.
    assertThat(read(HEADER + "17,a;=6*7;b,no,\n", rows[0])).containsExactly(NO);
  }

  @Test
  void rowsCountWhereverSortingHasPutTheHeader() {
    String text = "May's requests,,,\n17,a,no,\n17,b,yes,\n\ufeff" + HEADER + "17,c,no,\n";

    assertThat(read(text, row("a"), row("b"), row("c"))).containsExactly(NO, YES, NO);
    assertThatThrownBy(() -> read("1.7E+1,a,no,\n" + HEADER, row("a")))
        .hasMessageContaining("Line 1", "did not find");
  }

  @Test
  void aYesDoesNotCoverALaterDoubtOrAMissingRow() {
    String text = HEADER + "17,a,yes,\n17,b,yes,shared:1\n17,c,no,\n";

    assertThat(read(text, row("a", "outside"), row("b", "shared:2"), row("c", "many"), row("d")))
        .containsExactly(OPEN, OPEN, NO, OPEN);
  }

  @Test
  void whatIsUnclearIsRefused() {
    assertThatThrownBy(() -> read(HEADER + "17,7,yes,\n", row("007")))
        .hasMessageContaining("Line 2", "did not find");
    assertThatThrownBy(() -> read(HEADER + "17,a,maybe,\n", row("a")))
        .hasMessageContaining("yes or no");
    assertThatThrownBy(() -> read(HEADER + "17,a,yes,\n17,a,no,\n", row("a")))
        .hasMessageContaining("two verdicts");
    assertThatThrownBy(() -> read("17,a,yes,\n", row("a"))).hasMessageContaining("header");
  }
}
