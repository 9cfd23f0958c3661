package io.shredlog.cli.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cli.links.Verdicts.Row;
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
 * rival's key. Each pass notes where it ended, so a later run reads only what has come since.
 */
final class LinkSearch {
  /** Well within what a request may have. */
  private static final int MOST_BYTES_A_ROUND = 16 << 20;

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
   */
  record Round(
      List<String> ids, boolean rivals, @Nullable Progress progress, Map<String, Place> again) {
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
      Set<String> importing) {
    static State of(List<String> people, @Nullable Long unlessSeenSince) {
      return new State(
          people,
          unlessSeenSince,
          Evidence.none(),
          new ArrayList<>(),
          new HashSet<>(),
          new TreeSet<>());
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
    if (state.rounds.isEmpty()) {
      state.rounds.addAll(pack(state.people.stream().map(List::of), false));
    }
    runFrom(0);
    if (!state.declared.isEmpty()) {
      Set<String> checked = idsIn(Round::rivals);
      List<Round> more =
          pack(
              state.people.stream().map(this::withClaims).filter(all -> !checked.containsAll(all)),
              true);
      state.rounds.addAll(more);
      Set<String> covered = idsIn(Round::rivals);
      state.rounds.removeIf(round -> !round.rivals && covered.containsAll(round.ids));
      runFrom(state.rounds.size() - more.size());
    }
    dateTheRest();
  }

  /** Reads what has been committed since the last run. Ids that it finds stay unchecked. */
  void catchUp() throws IOException {
    runFrom(0);
    dateTheRest();
  }

  /** Whoever seems inactive may be active under an id that came up too late to be dated. */
  private void dateTheRest() throws IOException {
    if (state.unlessSeenSince == null) {
      return;
    }
    Set<String> dated = idsIn(_ -> true);
    int first = state.rounds.size();
    Stream<String> rest =
        families().filter(rows -> !isActive(rows)).flatMap(List::stream).map(Row::id);
    state.rounds.addAll(pack(rest.filter(id -> !dated.contains(id)).map(List::of), false));
    runFrom(first);
  }

  /** Each person's rows, in the list's order. */
  Stream<List<Row>> families() {
    Gaps gaps = gaps();
    boolean hasGaps = !gaps.unsearchable().isEmpty() || gaps.lost() > 0;
    boolean linksMayCome =
        state.declared.stream().map(FindRoutes::streamOf).anyMatch(state.importing::contains);
    boolean mayMissActivity =
        state.unlessSeenSince != null && (hasGaps || !state.importing.isEmpty());
    Set<String> checked =
        hasGaps || linksMayCome ? Set.of() : idsIn(round -> round.rivals && round.isWhole());
    return state.people.stream()
        .map(
            new Verdicts(
                    state.evidence,
                    people,
                    checked,
                    state.declared,
                    mayMissActivity || linksMayCome)
                ::of);
  }

  /** Whether any of a person's ids, doubtful or not, has an event since the date, or with none. */
  boolean isActive(List<Row> rows) {
    Long since = state.unlessSeenSince;
    return since != null
        && rows.stream()
            .map(Row::seen)
            .anyMatch(seen -> seen != null && (seen.last() >= since || seen.first() < 0));
  }

  Gaps gaps() {
    return state.rounds.stream()
        .map(Round::progress)
        .filter(Objects::nonNull)
        .map(Progress::gaps)
        .reduce(Gaps.NONE, Gaps::and);
  }

  private List<String> withClaims(String person) {
    return Stream.concat(Stream.of(person), state.evidence.claimsOf(person).keySet().stream())
        .toList();
  }

  private Set<String> idsIn(Predicate<Round> wanted) {
    var ids = new HashSet<String>();
    state.rounds.stream().filter(wanted).forEach(round -> ids.addAll(round.ids));
    return ids;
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
    return new Round(List.copyOf(ids), rivals, null, new TreeMap<>());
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
    if (earlier != null && round.isWhole()) {
      pass.resume(earlier.goingOnFrom(List.copyOf(round.again.values())));
    } else if (earlier != null && pass.resume(earlier)) {
      again.putAll(round.again);
    }
    state.declared.clear();
    state.declared.addAll(Objects.requireNonNullElse(pass.first().declaredLinks(), List.of()));
    Traces opening = Objects.requireNonNull(pass.first().traces());
    state.importing.clear();
    state.importing.addAll(opening.importing());
    state.evidence.add(opening, round.ids, people);

    Runnable note =
        () -> state.rounds.set(number, new Round(round.ids, round.rivals, pass.progress(), again));
    pass.run(
        new SearchPass.Sink() {
          @Override
          public void add(Place place, Found found) {
            Traces traces = Objects.requireNonNull(found.traces());
            state.evidence.add(traces, round.ids, people);
            long offset = Objects.requireNonNull(traces.againFrom());
            again.merge(
                place.stream() + " " + place.partition(),
                new Place(place.stream(), place.partition(), offset, null),
                (one, other) -> one.offset() <= other.offset() ? one : other);
          }

          @Override
          public void settled() throws IOException {
            note.run();
            host.advanced(pass, state);
          }
        });
    note.run();
  }
}
