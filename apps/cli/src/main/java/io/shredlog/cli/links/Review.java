package io.shredlog.cli.links;

import static java.util.stream.Collectors.toSet;

import io.shredlog.cli.links.Family.Row;
import io.shredlog.cli.links.PeopleFile.Line;
import io.shredlog.cli.links.PeopleFile.Verdict;
import io.shredlog.cli.links.PeopleFolder.Doubts;
import io.shredlog.env.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a search has found, with the reviewer's verdicts, and so whom a command may act on. */
final class Review {
  /** A listed person's lines, of which the first is their own. */
  record Person(Family family, List<Line> lines) {
    Line own() {
      return lines.getFirst();
    }
  }

  /** Those who are in the file. */
  final List<Person> people = new ArrayList<>();

  /** Those whom a sweep spares. */
  final List<Family> active;

  private final @Nullable PeopleFile file;
  private final Activity activity;

  /** The file is absent before the first search has ended. */
  Review(LinkSearch search, byte @Nullable [] edited) {
    List<Family> all = search.families().toList();
    PeopleFile read = edited == null ? null : new PeopleFile(edited, all);
    file = read;
    activity = new Activity(all, search.state.unlessSeenSince());
    active = all.stream().filter(activity::spares).toList();
    for (Family family : all) {
      if (!activity.spares(family)) {
        List<Line> lines =
            family.rows().stream()
                .map(row -> activity.covers(row.id()) ? row.doubting(Activity.DOUBT) : row)
                .map(row -> read == null ? Line.of(row) : read.lineOf(row))
                .toList();
        people.add(new Person(family, lines));
      }
    }
  }

  /** Whether the file says yes, even if that was given before a doubt which there is now. */
  boolean saysYes(Row row) {
    return file != null && file.verdictOf(row) == Verdict.YES;
  }

  /** An active person stays in the file while the folder holds them, for the release's sake. */
  List<Line> linesOfFile(Set<String> held) {
    return Stream.concat(
            people.stream().flatMap(person -> person.lines.stream()),
            activeAmong(held).stream().map(Person::own))
        .toList();
  }

  private List<Person> activeAmong(Set<String> held) {
    var kept = new ArrayList<Person>();
    for (Family family : active) {
      if (held.contains(family.person())) {
        Verdict given = file == null ? null : file.verdictOf(family.own());
        Verdict verdict = given == Verdict.YES ? Verdict.YES : Verdict.NO;
        kept.add(
            new Person(family, List.of(new Line(family.own(), verdict, List.of(Activity.DOUBT)))));
      }
    }
    return kept;
  }

  List<Line> linesOfActive() {
    return active.stream()
        .flatMap(family -> family.rows().stream())
        .map(row -> new Line(row, Verdict.NO, row.doubts()))
        .toList();
  }

  /** Whether the file needs no rewriting. */
  boolean isInFile(Set<String> held) {
    PeopleFile read = file;
    return read != null
        && linesOfFile(held).stream().allMatch(read::shows)
        && active.stream()
            .allMatch(one -> held.contains(one.person()) || read.verdictOf(one.own()) == null);
  }

  /** Holding too much harms nobody, so a yes counts whatever has become doubtful since. */
  List<Selection.Person> toHold(Doubts doubts) {
    var chosen = new ArrayList<Selection.Person>();
    for (Person person : people) {
      List<Row> rows =
          person.lines.stream()
              .filter(
                  line ->
                      saysYes(line.row())
                          || (line.verdict() == Verdict.OPEN && doubts == Doubts.TAKE))
              .map(Line::row)
              .toList();
      if (!rows.isEmpty() && rows.getFirst().isOwn()) {
        chosen.add(
            new Selection.Person(person.family.person(), rows.stream().map(Row::id).toList()));
      }
    }
    return chosen;
  }

  /** The held ids of those whose own row says no. It refuses if such a row is missing. */
  Set<String> toLeaveHeld(Set<String> held) {
    List<Person> all = Stream.concat(people.stream(), activeAmong(held).stream()).toList();
    for (Person person : all) {
      if (person.own().doubts().contains(PeopleFile.NEW)
          && person.family.ids().stream().anyMatch(held::contains)) {
        throw Refusal.conflict(
            "Nothing was released, since %s has lost the verdict on the own row of %s. If that row is missing, run `shredlog person find` again, which puts it back. Give it yes to release them, or no."
                .formatted(PeopleFile.NAME, PeopleFile.quoted(person.family.person())));
      }
    }
    Set<String> staying =
        all.stream()
            .filter(person -> person.own().verdict() == Verdict.NO)
            .flatMap(person -> person.family.ids().stream())
            .map(Namesakes::nameOf)
            .collect(toSet());
    // An id that was held for such a person may have lost its row for want of room.
    boolean rowsAreMissing =
        all.stream()
            .anyMatch(
                person ->
                    person.own().verdict() == Verdict.NO && !person.family.unfollowed().isEmpty());
    Set<String> listed =
        all.stream().flatMap(person -> person.family.ids().stream()).collect(toSet());
    return held.stream()
        .filter(
            id ->
                Namesakes.reachedBy(id).anyMatch(staying::contains)
                    || (rowsAreMissing && !listed.contains(id)))
        .collect(toSet());
  }

  /** For what can't be taken back. The file's name is for a refusal. */
  Selection select(Doubts doubts, String fileName) {
    List<Line> open =
        people.stream()
            .filter(person -> person.own().verdict() != Verdict.NO)
            .flatMap(person -> person.lines.stream())
            .filter(line -> line.verdict() == Verdict.OPEN)
            .toList();
    if (doubts != Doubts.SKIP && !open.isEmpty()) {
      Line first = open.getFirst();
      throw Refusal.conflict(
          "Nothing was done, since %,d of the ids in %s may be someone else's, such as %s (%s). Give each ? the verdict yes or no, or add --doubts skip to leave them out."
              .formatted(
                  open.size(), fileName, name(first.row()), String.join(" ", first.doubts())));
    }
    Map<String, Row> leftOut = idsOfTheLeftOut();
    var chosen = new ArrayList<Selection.Person>();
    var settled = new HashSet<String>();
    for (Person person : people) {
      settled.addAll(person.family.ids());
      if (person.own().verdict() == Verdict.YES) {
        List<Row> rows = accepted(person).toList();
        rows.forEach(row -> requireSound(person.family, row, leftOut, fileName));
        chosen.add(
            new Selection.Person(person.family.person(), rows.stream().map(Row::id).toList()));
      }
    }
    List<String> spared = active.stream().map(Family::person).toList();
    return new Selection(chosen, settled, open.size(), spared, List.of());
  }

  private static Stream<Row> accepted(Person person) {
    return person.lines.stream().filter(line -> line.verdict() == Verdict.YES).map(Line::row);
  }

  private Map<String, Row> idsOfTheLeftOut() {
    var rows = new HashMap<String, Row>();
    for (Person person : people) {
      if (person.own().verdict() != Verdict.YES) {
        rows.put(Namesakes.nameOf(person.family.person()), person.family.own());
        accepted(person).forEach(row -> rows.putIfAbsent(Namesakes.nameOf(row.id()), row));
      }
    }
    return rows;
  }

  private void requireSound(Family family, Row row, Map<String, Row> leftOut, String fileName) {
    String fault = null;
    if (activity.covers(row.id())) {
      fault = "may be an id of someone who is active. Give it a no";
    } else if (family.unfollowed().contains(row.id())) {
      fault =
          "has more links than the file lists, and erasing it would destroy them. Give it a no, or put it on the list and search into a new folder";
    } else if (!leftOut.isEmpty()) {
      for (String name : Namesakes.reachedBy(row.id()).toList()) {
        Row other = leftOut.get(name);
        if (other != null) {
          fault =
              "is also the row %s, whose person is left out by their own row. Make the two agree"
                  .formatted(name(other));
        }
      }
    }
    if (fault != null) {
      throw Refusal.conflict(
          "Nothing was done, since %s has a yes on %s, which %s."
              .formatted(fileName, name(row), fault));
    }
  }

  private static String name(Row row) {
    return PeopleFile.quoted(row.id()) + " for " + PeopleFile.quoted(row.person());
  }
}
