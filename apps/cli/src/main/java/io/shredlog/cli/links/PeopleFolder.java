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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonWriteFeature;

/** One search's evidence and its review, as {@code person find} leaves them for other commands. */
public final class PeopleFolder {
  static final String STATE = "search.json";
  static final String ACTIVE = "active.csv";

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
      int people, int otherIds, int doubts, int active, boolean linksDeclared, Gaps notSearched) {}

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
        search.gaps());
  }

  /** Whom to act on by the search as it stands. It asks the cluster nothing. */
  public Selection select(Doubts doubts) throws IOException {
    LinkSearch search = finished();
    return select(review(search, files.read(PeopleFile.NAME)), doubts);
  }

  /** The same, once what has been appended since is searched too. New doubts go into the file. */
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
        file != null && people.stream().flatMap(List::stream).allMatch(file::shows));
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
    byte[] bytes = files.read(STATE);
    try {
      return bytes == null ? null : Documents.JSON.readValue(bytes, State.class);
    } catch (JacksonException _) {
      throw Refusal.conflict("%s/%s is damaged. Search into a new folder.".formatted(files, STATE));
    }
  }

  private void save(State state) throws IOException {
    // An id may have half a surrogate pair.
    files.write(
        STATE,
        Documents.JSON.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(state));
  }
}
