package io.shredlog.cli.links;

import io.shredlog.cli.links.LinkSearch.State;
import io.shredlog.cli.links.PeopleFile.Line;
import io.shredlog.cli.links.PeopleFile.Verdict;
import io.shredlog.cli.links.Verdicts.Row;
import io.shredlog.cli.search.Gaps;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonWriteFeature;

/** One search's evidence and its review, as {@code person find} leaves them for other commands. */
public final class PeopleFolder {
  static final String STATE = "search.json";
  static final String ACTIVE = "active.csv";
  static final String HOLDS = "holds.json";

  /** A state with this many more ids takes as long again to save. */
  private static final int IDS_A_SAVE = 50_000;

  /** The folder's files, which only this command uses meanwhile. Its text is its name. */
  public interface Files {
    byte @Nullable [] read(String name) throws IOException;

    /** Atomically and durably. */
    void write(String name, String text) throws IOException;
  }

  /** What becomes of an id that has no verdict. */
  public enum Doubts {
    REFUSE,
    SKIP,
    TAKE
  }

  /**
   * What a search found.
   *
   * @param people those in the file
   * @param otherIds their other ids that are sure, or have been accepted
   * @param active how many people are left out for having been seen lately
   */
  public record Summary(
      int people,
      int otherIds,
      int doubts,
      int active,
      boolean linksDeclared,
      Gaps notSearched,
      List<String> importing) {}

  /**
   * The ids to release for a matter.
   *
   * @param staying how many were held and are not among them, for a no on their person's own row
   */
  public record Release(List<String> ids, int staying) {}

  /** By matter, the ids that this folder has had held. A verdict may change after its hold. */
  private record Holds(Map<String, Set<String>> ids) {}

  /** Each person's lines, of which the first is their own. */
  private record Review(List<List<Line>> people, List<List<Line>> active, boolean isInFile) {}

  private final Files files;
  private final LinkSearch.Host host;

  /** The function begins a pass for some ids, and for their rivals too if told to. */
  public PeopleFolder(
      Files files,
      BiFunction<List<String>, Boolean, SearchPass> begin,
      Consumer<SearchPass> progress,
      Duration saveEvery) {
    this.files = files;
    this.host =
        new LinkSearch.Host() {
          private long savedNanos = System.nanoTime();

          @Override
          public SearchPass begin(List<String> ids, boolean rivals) {
            return begin.apply(ids, rivals);
          }

          @Override
          public void advanced(SearchPass pass, State state) throws IOException {
            progress.accept(pass);
            long ids = state.people().size() + (long) state.evidence().seen().size();
            if (System.nanoTime() - savedNanos >= saveEvery.toNanos() * (1 + ids / IDS_A_SAVE)) {
              save(state);
              savedNanos = System.nanoTime();
            }
          }
        };
  }

  /** Searches for these people, or goes on with that search. Verdicts that were given stay. */
  public Summary find(List<String> people, @Nullable Long unlessSeenSince) throws IOException {
    State state = load();
    if (state == null) {
      state = State.of(people, unlessSeenSince);
      save(state);
    } else if (!state.people().equals(people)
        || !Objects.equals(state.unlessSeenSince(), unlessSeenSince)) {
      throw Refusal.conflict(
          files + " has a search for another list or date. Give those, or a new folder.");
    }
    var search = new LinkSearch(state, host);
    search.complete();
    save(state);
    Review review = review(search, files.read(PeopleFile.NAME));
    write(review, state);
    List<Line> lines = review.people.stream().flatMap(List::stream).toList();
    return new Summary(
        review.people.size(),
        (int) lines.stream().filter(l -> !l.row().isOwn() && l.verdict() == Verdict.YES).count(),
        (int) lines.stream().filter(line -> line.verdict() == Verdict.OPEN).count(),
        review.active.size(),
        !state.declared().isEmpty(),
        search.gaps(),
        List.copyOf(state.importing()));
  }

  /** The ids to hold for a matter, by the search as it stands. They are noted for the release. */
  public List<String> toHold(String ref, Doubts doubts) throws IOException {
    Review review = review(finished(), files.read(PeopleFile.NAME));
    List<String> ids = select(review, doubts).requireSomeone().ids();
    Holds holds = holds();
    holds.ids.computeIfAbsent(ref, _ -> new HashSet<>()).addAll(ids);
    save(HOLDS, holds);
    return ids;
  }

  /** Those that would be held now, and those that were, but for the people who are left out. */
  public Release toRelease(String ref, Doubts doubts) throws IOException {
    Review review = review(finished(), files.read(PeopleFile.NAME));
    Set<String> held = holds().ids.getOrDefault(ref, Set.of());
    var ids = new TreeSet<>(held);
    ids.addAll(select(review, doubts).ids());
    review.people.stream()
        .filter(lines -> lines.getFirst().verdict() == Verdict.NO)
        .flatMap(List::stream)
        .forEach(line -> ids.remove(line.row().id()));
    if (ids.isEmpty()) {
      throw Selection.nobody();
    }
    return new Release(
        List.copyOf(ids), (int) held.stream().filter(id -> !ids.contains(id)).count());
  }

  private Holds holds() throws IOException {
    return Objects.requireNonNullElse(load(HOLDS, Holds.class), new Holds(new HashMap<>()));
  }

  /** Whom to act on, once what has been appended since is searched. New doubts go into the file. */
  public Selection catchUpAndSelect(Doubts doubts) throws IOException {
    LinkSearch search = finished();
    search.catchUp();
    save(search.state);
    Review review = review(search, files.read(PeopleFile.NAME));
    if (!review.isInFile) {
      write(review, search.state);
    }
    return select(review, doubts);
  }

  private LinkSearch finished() throws IOException {
    State state = load();
    if (state == null || files.read(PeopleFile.NAME) == null) {
      throw Refusal.conflict(
          "%s has no finished search. Run `shredlog person find --out %<s`.".formatted(files));
    }
    return new LinkSearch(state, host);
  }

  private static Review review(LinkSearch search, byte @Nullable [] edited) {
    List<List<Row>> all = search.families().toList();
    PeopleFile file =
        edited == null ? null : new PeopleFile(edited, all.stream().flatMap(List::stream));
    var people = new ArrayList<List<Line>>();
    var active = new ArrayList<List<Line>>();
    for (List<Row> rows : all) {
      if (search.isActive(rows)) {
        active.add(rows.stream().map(row -> new Line(row, Verdict.NO, row.doubts())).toList());
      } else {
        people.add(
            rows.stream().map(row -> file == null ? Line.of(row) : file.lineOf(row)).toList());
      }
    }
    return new Review(
        people,
        active,
        file != null
            && people.stream().flatMap(List::stream).allMatch(file::shows)
            && active.stream().map(List::getFirst).noneMatch(file::has));
  }

  private void write(Review review, State state) throws IOException {
    if (state.unlessSeenSince() != null) {
      files.write(ACTIVE, PeopleFile.text(review.active.stream().flatMap(List::stream).toList()));
    }
    files.write(
        PeopleFile.NAME, PeopleFile.text(review.people.stream().flatMap(List::stream).toList()));
  }

  private Selection select(Review review, Doubts doubts) {
    var people = new ArrayList<Selection.Person>();
    var settled = new HashSet<String>();
    var open = new ArrayList<Line>();
    for (List<Line> lines : review.people) {
      Line own = lines.getFirst();
      lines.forEach(line -> settled.add(line.row().id()));
      if (own.verdict() != Verdict.NO) {
        lines.stream().filter(line -> line.verdict() == Verdict.OPEN).forEach(open::add);
      }
      if (isTaken(own, doubts)) {
        List<String> ids =
            lines.stream().filter(l -> isTaken(l, doubts)).map(l -> l.row().id()).toList();
        people.add(new Selection.Person(own.row().person(), ids));
      }
    }
    if (doubts == Doubts.REFUSE && !open.isEmpty()) {
      Line first = open.getFirst();
      throw Refusal.conflict(
          "Nothing was done, since %,d of the ids in %s/%s may be someone else's, such as '%s' for '%s' (%s). Give each ? the verdict yes or no, or add --doubts skip to leave them out."
              .formatted(
                  open.size(),
                  files,
                  PeopleFile.NAME,
                  first.row().id(),
                  first.row().person(),
                  String.join(" ", first.doubts())));
    }
    List<String> active = review.active.stream().map(l -> l.getFirst().row().person()).toList();
    return new Selection(
        people, settled, doubts == Doubts.SKIP ? open.size() : 0, active, List.of());
  }

  private static boolean isTaken(Line line, Doubts doubts) {
    return line.verdict() == Verdict.YES
        || (line.verdict() == Verdict.OPEN && doubts == Doubts.TAKE);
  }

  private @Nullable State load() throws IOException {
    return load(STATE, State.class);
  }

  private <T> @Nullable T load(String name, Class<T> type) throws IOException {
    byte[] bytes = files.read(name);
    try {
      return bytes == null ? null : Documents.JSON.readValue(bytes, type);
    } catch (JacksonException _) {
      throw Refusal.conflict("%s/%s is damaged. Search into a new folder.".formatted(files, name));
    }
  }

  private void save(State state) throws IOException {
    save(STATE, state);
  }

  private void save(String name, Object document) throws IOException {
    // An id may have half a surrogate pair.
    files.write(
        name,
        Documents.JSON
            .writer()
            .with(JsonWriteFeature.ESCAPE_NON_ASCII)
            .writeValueAsString(document));
  }
}
