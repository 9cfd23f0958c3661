package io.shredlog.cli.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cli.links.Family.Row;
import io.shredlog.cli.search.Gaps;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.cli.search.SearchPass.Progress;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.FindRoutes;
import io.shredlog.migration.api.FindRoutes.Traces;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the {@link Evidence} about a list of people. A first pass opens their own events, for the
 * ids that they claim. A second opens everyone's linking events, since a rival's claim is under the
 * rival's key. Further passes do the same for each id that turns up. Each pass notes where it
 * ended, so a later run reads only what has come since, and what could not be attributed then.
 */
final class LinkSearch {
  /** Well within what a request may have. */
  private static final int MOST_BYTES_A_ROUND = 16 << 20;

  /** Release 0.6.0 wrote none. Its passes kept only the listed people's claims. */
  private static final Integer FORMAT = 2;

  /** Who runs the passes, and keeps the state. */
  interface Host {
    SearchPass begin(List<String> ids, boolean rivals);

    /** Follows each answer. It may save the state. */
    void advanced(SearchPass pass, State state) throws IOException;
  }

  /**
   * The ids of one pass. A person is in the same round as the ids that they claim.
   *
   * @param rivals whether it opens everyone's links
   * @param again by partition, where its next pass is to begin
   * @param ends likewise, where the events that are yet to be committed begin
   */
  record Round(
      List<String> ids,
      boolean rivals,
      @Nullable Progress progress,
      Map<String, Place> again,
      @Nullable Map<String, Place> ends) {
    boolean isWhole() {
      return progress != null && progress.left().isEmpty();
    }
  }

  /**
   * All that a later run needs.
   *
   * @param unlessSeenSince in milliseconds
   * @param declared the links that policies declared at the last pass
   * @param importing the streams that were then being imported
   */
  record State(
      List<String> people,
      @Nullable Long unlessSeenSince,
      Evidence evidence,
      List<Round> rounds,
      Set<String> declared,
      Set<String> importing,
      @Nullable Integer format) {
    static State of(List<String> people, @Nullable Long unlessSeenSince) {
      return new State(
          people,
          unlessSeenSince,
          Evidence.none(),
          new ArrayList<>(),
          new HashSet<>(),
          new TreeSet<>(),
          FORMAT);
    }

    /** An older one's evidence stays, since a link that has been erased is nowhere else. */
    State upToDate() {
      return FORMAT.equals(format)
          ? this
          : new State(
              people, unlessSeenSince, evidence, new ArrayList<>(), declared, importing, FORMAT);
    }
  }

  final State state;
  private final Set<String> people;
  private final Host host;

  LinkSearch(State state, Host host) {
    this.state = state;
    this.people = new HashSet<>(state.people);
    this.host = host;
  }

  /**
   * Searches the whole log for whatever has not been searched for, and the rest for what is new.
   */
  void complete() throws IOException {
    catchUp();
    follow(people);
  }

  /** Reads what has been committed since the last run. Ids that it finds stay unsearched. */
  void catchUp() throws IOException {
    if (state.rounds.isEmpty()) {
      state.rounds.addAll(pack(state.people.stream().map(List::of), false));
    }
    runFrom(0);
  }

  /**
   * Searches the whole log for these people's unsearched ids, and then for those that they lead to.
   * A link that a searched id makes meanwhile is not followed, or a busy person's would never end.
   */
  void follow(Set<String> some) throws IOException {
    Set<String> searchedBefore = Set.of();
    while (true) {
      Set<String> searched = searched();
      List<List<String>> due = due(some, searched, searchedBefore);
      if (due.isEmpty()) {
        return;
      }
      List<Round> more = pack(due.stream(), !state.declared.isEmpty());
      var covered = new HashSet<String>();
      more.forEach(round -> covered.addAll(round.ids));
      state.rounds.removeIf(round -> covered.containsAll(round.ids));
      state.rounds.addAll(more);
      runFrom(state.rounds.size() - more.size());
      searchedBefore = searched;
    }
  }

  /** Each has all of one person's ids, so that their own links are not taken for a rival's. */
  private List<List<String>> due(Set<String> some, Set<String> searched, Set<String> before) {
    Predicate<Row> isLate =
        row ->
            before.contains(row.through())
                && state.evidence.claimsOf(row.through()).containsKey(row.id());
    return families()
        .filter(family -> some.contains(family.person()))
        .filter(
            family ->
                family.rows().stream()
                    .anyMatch(row -> !searched.contains(row.id()) && !isLate.test(row)))
        .map(Family::ids)
        .toList();
  }

  /** The ids for which the whole log has been read, with everyone's links if there are any. */
  Set<String> searched() {
    var ids = new HashSet<String>();
    state.rounds.stream()
        .filter(round -> round.isWhole() && (round.rivals || state.declared.isEmpty()))
        .forEach(round -> ids.addAll(round.ids));
    return ids;
  }

  boolean isSweep() {
    return state.unlessSeenSince != null;
  }

  /** Each person's rows, in the list's order. */
  Stream<Family> families() {
    Gaps gaps = gaps();
    boolean hasGaps =
        !gaps.unsearchable().isEmpty() || gaps.lost() > 0 || !state.importing.isEmpty();
    boolean linksMayCome =
        state.declared.stream().map(FindRoutes::streamOf).anyMatch(state.importing::contains);
    var verdicts =
        new Verdicts(
            state.evidence,
            people,
            searched(),
            state.declared,
            isSweep(),
            hasGaps,
            linksMayCome || (isSweep() && hasGaps));
    return state.people.stream().map(verdicts::of);
  }

  /**
   * Those of some ids that have had an event, a claim or a new life since the last run. It is all
   * of them if the streams have changed. The state stays as it is.
   */
  Set<String> stirred(Stream<List<String>> groups) throws IOException {
    // It was run first, so it ended earliest.
    Round oldest = state.rounds.getFirst();
    Progress since =
        Objects.requireNonNull(oldest.progress)
            .goingOnFrom(List.copyOf(Objects.requireNonNull(oldest.ends).values()));
    var stirred = new HashSet<String>();
    for (Round round : pack(groups, !state.declared.isEmpty())) {
      SearchPass pass = host.begin(round.ids, round.rivals);
      Traces opening = Objects.requireNonNull(pass.first().traces());
      if (!pass.resume(since) || !state.importing.containsAll(opening.importing())) {
        stirred.addAll(round.ids);
        continue;
      }
      opening.readmitted().stream()
          .filter(one -> one.times() > state.evidence.livesOf(round.ids.get(one.person())))
          .forEach(one -> stirred.add(round.ids.get(one.person())));
      var news = Evidence.none();
      pass.run((_, found) -> news.add(Objects.requireNonNull(found.traces()), round.ids, people));
      stirred.addAll(news.seen().keySet());
      stirred.addAll(news.claimants().keySet());
    }
    return stirred;
  }

  Gaps gaps() {
    return state.rounds.stream()
        .map(Round::progress)
        .filter(Objects::nonNull)
        .map(Progress::gaps)
        .reduce(Gaps.NONE, Gaps::and);
  }

  private List<Round> pack(Stream<List<String>> groups, boolean rivals) {
    var rounds = new ArrayList<Round>();
    var ids = new LinkedHashSet<String>();
    long bytes = 0;
    for (List<String> group : groups.toList()) {
      long own = group.stream().mapToLong(id -> id.getBytes(UTF_8).length).sum();
      if (!fits(group.size(), own)) {
        throw Refusal.conflict(
            "'%s' claims %,d ids, so it is likely a placeholder. Take it off the list."
                .formatted(group.getFirst(), group.size() - 1));
      } else if (!fits(ids.size() + group.size(), bytes + own)) {
        rounds.add(round(ids, rivals));
        ids.clear();
        bytes = 0;
      }
      ids.addAll(group);
      bytes += own;
    }
    if (!ids.isEmpty()) {
      rounds.add(round(ids, rivals));
    }
    return rounds;
  }

  private static boolean fits(int ids, long bytes) {
    return ids <= ErasureRoutes.MOST_IDS && bytes <= MOST_BYTES_A_ROUND;
  }

  private static Round round(Collection<String> ids, boolean rivals) {
    return new Round(List.copyOf(ids), rivals, null, new TreeMap<>(), new TreeMap<>());
  }

  private void runFrom(int first) throws IOException {
    for (int number = first; number < state.rounds.size(); number++) {
      Progress earlier = state.rounds.get(number).progress;
      // A pass that was cut off ends where the log did then.
      if (earlier != null && !earlier.left().isEmpty()) {
        run(number);
      }
      run(number);
    }
  }

  private void run(int number) throws IOException {
    Round round = state.rounds.get(number);
    SearchPass pass = host.begin(round.ids, round.rivals);
    Progress earlier = round.progress;
    var again = new TreeMap<String, Place>();
    var ends = new TreeMap<String, Place>();
    if (earlier != null && round.isWhole()) {
      pass.resume(earlier.goingOnFrom(List.copyOf(round.again.values())));
    } else if (earlier != null && pass.resume(earlier)) {
      again.putAll(round.again);
      ends.putAll(Objects.requireNonNull(round.ends));
    }
    state.declared.clear();
    state.declared.addAll(Objects.requireNonNullElse(pass.first().declaredLinks(), List.of()));
    Traces opening = Objects.requireNonNull(pass.first().traces());
    state.importing.clear();
    state.importing.addAll(opening.importing());
    state.evidence.add(opening, round.ids, people);

    Runnable note =
        () ->
            state.rounds.set(
                number, new Round(round.ids, round.rivals, pass.progress(), again, ends));
    pass.run(
        new SearchPass.Sink() {
          @Override
          public void add(Place place, Found found) {
            Traces traces = Objects.requireNonNull(found.traces());
            state.evidence.add(traces, round.ids, people);
            long end = Objects.requireNonNull(traces.againFrom());
            lower(ends, place, end);
            // An assignment, a schema or a recovered key may yet show whose such events are.
            boolean isClear = found.unattributed() == 0 && found.lost() == 0;
            lower(again, place, isClear ? end : Math.min(end, place.offset()));
          }

          @Override
          public void settled() throws IOException {
            note.run();
            host.advanced(pass, state);
          }
        });
    note.run();
  }

  private static void lower(Map<String, Place> places, Place partition, long offset) {
    places.merge(
        partition.stream() + " " + partition.partition(),
        new Place(partition.stream(), partition.partition(), offset, null),
        (one, other) -> one.offset() <= other.offset() ? one : other);
  }
}
