package io.shredlog.cli.links;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import io.shredlog.cli.links.LinkSearch.State;
import io.shredlog.cli.links.PeopleFile.Line;
import io.shredlog.cli.links.PeopleFile.Verdict;
import io.shredlog.cli.search.Gaps;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
   * @param unseen those in the file whom no event names or claims
   */
  public record Summary(
      int people,
      int otherIds,
      int doubts,
      int active,
      boolean linksDeclared,
      Gaps notSearched,
      List<String> importing,
      List<String> unseen) {}

  /**
   * The ids to hold for a matter.
   *
   * @param byRef by the reference to hold them under
   * @param people those of them who were asked for
   * @param unchecked how many of those may have ids that the search has not found
   */
  public record Hold(Map<String, List<String>> byRef, List<String> people, int unchecked) {}

  /**
   * The ids to release for a matter.
   *
   * @param byRef by the reference that they are held under
   * @param staying how many were held and are not among them, for a no on their person's own row
   * @param shared how many more stay, since another folder may hold them too
   */
  public record Release(Map<String, List<String>> byRef, int staying, int shared) {}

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
    byte[] edited = files.read(PeopleFile.NAME);
    Set<String> held = holds().ofEveryMatter();
    // The verdicts that keep people held don't become yes for want of their file.
    var review =
        new Review(
            search,
            edited == null && !held.isEmpty()
                ? PeopleFile.text(List.of()).getBytes(UTF_8)
                : edited);
    write(review, search, held);
    List<Line> lines = review.people.stream().flatMap(one -> one.lines().stream()).toList();
    return new Summary(
        review.people.size(),
        (int) lines.stream().filter(l -> !l.row().isOwn() && l.verdict() == Verdict.YES).count(),
        (int) lines.stream().filter(line -> line.verdict() == Verdict.OPEN).count(),
        review.active.size(),
        !state.declared().isEmpty(),
        search.gaps(),
        List.copyOf(state.importing()),
        review.people.stream()
            .map(one -> one.family().person())
            .filter(state.evidence()::hasNoTrace)
            .toList());
  }

  /** The ids to hold for a matter, by the search as it stands. They are noted for the release. */
  public Hold toHold(String matter, Doubts doubts, SearchPass.Cluster cluster) throws IOException {
    Review review = review(finished());
    var chosen = new Selection(review.toHold(doubts), Set.of(), 0, List.of(), List.of());
    FolderHolds holds = holds();
    Map<String, List<String>> byRef = holds.add(matter, chosen.requireSomeone().ids(), cluster);
    save(HOLDS, holds);
    long unchecked =
        review.people.stream()
            .filter(one -> one.own().verdict() != Verdict.NO)
            .filter(
                one -> one.lines().stream().anyMatch(l -> l.doubts().contains(Verdicts.UNCHECKED)))
            .count();
    return new Hold(
        byRef, chosen.people().stream().map(Selection.Person::person).toList(), (int) unchecked);
  }

  /** Those that this folder holds for a matter, but for the people who are left out. */
  public Release toRelease(String matter, SearchPass.Cluster cluster) throws IOException {
    FolderHolds holds = holds();
    if (!holds.knows(matter)) {
      throw Refusal.conflict(
          "Nothing was released, since %s has held nobody for that --ref. Give the folder and the reference that `hold add` had, or release the ids themselves."
              .formatted(files));
    }
    Set<String> held = holds.of(matter);
    LinkSearch search = finished();
    Set<String> staying = review(search).toLeaveHeld(held);
    if (!held.isEmpty() && staying.containsAll(held)) {
      throw Selection.nobody();
    }
    Set<String> shared = holds.maybeAnothers(matter, search.state.evidence(), cluster);
    return new Release(
        holds.byRef(matter, id -> !staying.contains(id) && !shared.contains(id)),
        staying.size(),
        (int) shared.stream().filter(id -> !staying.contains(id)).count());
  }

  /** Notes that the cluster has done it. */
  public void released(Release release) throws IOException {
    FolderHolds holds = holds();
    release.byRef.forEach(holds::released);
    save(HOLDS, holds);
  }

  private FolderHolds holds() throws IOException {
    return Objects.requireNonNullElseGet(load(HOLDS, FolderHolds.class), FolderHolds::none);
  }

  /**
   * Whom to act on, once what has been appended since is searched. New doubts go into the file.
   * Every id that is chosen has been searched for, and in a sweep every other id of its person.
   */
  public Look lookAgain(Doubts doubts) throws IOException {
    LinkSearch search = finished();
    // The file is read once, so that no yes comes after the search that it needs.
    byte[] edited = files.read(PeopleFile.NAME);
    search.catchUp();
    var review = new Review(search, edited);
    Set<String> due = unsearched(search, review);
    if (!due.isEmpty()) {
      search.follow(due);
      // That may have taken long.
      search.catchUp();
      review = new Review(search, edited);
    }
    save(search.state);
    if (!Arrays.equals(edited, files.read(PeopleFile.NAME))) {
      return lookAgain(doubts);
    }
    Set<String> held = holds().ofEveryMatter();
    if (!review.isInFile(held)) {
      write(review, search, held);
    }
    return new Look(review.select(doubts, files + "/" + PeopleFile.NAME), search, review);
  }

  private static Set<String> unsearched(LinkSearch search, Review review) {
    Set<String> searched = search.searched();
    return review.people.stream()
        .map(Review.Person::family)
        .filter(
            family ->
                family.rows().stream()
                    .filter(row -> search.isSweep() || review.saysYes(row))
                    .anyMatch(row -> !searched.contains(row.id())))
        .map(Family::person)
        .collect(toSet());
  }

  private LinkSearch finished() throws IOException {
    State state = load();
    if (state == null || files.read(PeopleFile.NAME) == null) {
      throw Refusal.conflict(
          "%s has no finished search. Run `shredlog person find --out %<s`.".formatted(files));
    }
    return new LinkSearch(state, host);
  }

  private Review review(LinkSearch search) throws IOException {
    return new Review(search, files.read(PeopleFile.NAME));
  }

  private void write(Review review, LinkSearch search, Set<String> held) throws IOException {
    if (search.isSweep()) {
      files.write(ACTIVE, PeopleFile.text(review.linesOfActive()));
    }
    files.write(PeopleFile.NAME, PeopleFile.text(review.linesOfFile(held)));
  }

  private @Nullable State load() throws IOException {
    State state = load(STATE, State.class);
    return state == null ? null : state.upToDate();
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
