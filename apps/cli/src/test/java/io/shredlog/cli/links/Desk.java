package io.shredlog.cli.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cli.links.PeopleFolder.Doubts;
import io.shredlog.cli.search.SearchPass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A folder in memory, and what its reviewer does with it. */
public final class Desk implements PeopleFolder.Files {
  /** A line of a table. */
  record Entry(String person, String id, String verdict, String doubt) {}

  final Map<String, String> files = new HashMap<>();
  boolean sortsWithHeader = true;
  private final LinkedLog log;

  public Desk(LinkedLog log) {
    this.log = log;
  }

  /** As one command opens it. */
  public PeopleFolder open() {
    return new PeopleFolder(
        this,
        (ids, rivals) -> SearchPass.ofTraces(log, ids, rivals, null, null, Runnable::run),
        _ -> {},
        Duration.ZERO);
  }

  Desk find(String... people) throws IOException {
    open().find(List.of(people), null);
    return this;
  }

  Desk sweep(String... people) throws IOException {
    open().find(List.of(people), LinkedLog.SINCE);
    return this;
  }

  Selection select(Doubts doubts) throws IOException {
    return open().lookAgain(doubts).chosen();
  }

  List<Entry> entries(String file) {
    return files
        .getOrDefault(file, "")
        .lines()
        .filter(line -> !line.startsWith("person,"))
        .map(line -> line.replaceAll("[\"=]", "").split(",", -1))
        .map(cells -> new Entry(cells[0], cells[1], cells[2], cells[3]))
        .toList();
  }

  /** Each as its id, its verdict and its doubts. */
  List<String> rows() {
    return entries(PeopleFile.NAME).stream()
        .map(row -> String.join(" ", row.id, row.verdict, row.doubt).strip())
        .toList();
  }

  /** Gives each row a verdict, or with null deletes it, and sorts the file. */
  Desk review(Function<Entry, String> verdicts) {
    var lines = new ArrayList<>(List.of("person,id,verdict,doubt"));
    for (Entry row : entries(PeopleFile.NAME)) {
      String verdict = verdicts.apply(row);
      if (verdict != null) {
        lines.add(String.join(",", row.person, row.id, verdict, row.doubt));
      }
    }
    lines.subList(sortsWithHeader ? 0 : 1, lines.size()).sort(null);
    write(PeopleFile.NAME, String.join("\n", lines));
    return this;
  }

  Desk say(String person, String id, String verdict) {
    return review(row -> row.person.equals(person) && row.id.equals(id) ? verdict : row.verdict);
  }

  Desk acceptAll() {
    return review(row -> row.verdict.equals("?") ? "yes" : row.verdict);
  }

  @Override
  public byte[] read(String name) {
    return files.containsKey(name) ? files.get(name).getBytes(UTF_8) : null;
  }

  @Override
  public void write(String name, String text) {
    files.put(name, text);
  }

  @Override
  public String toString() {
    return "desk";
  }
}
