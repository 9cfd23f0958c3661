package io.shredlog.migration.export;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Workers;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.FormSearch;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.ExportRoutes.Erased;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.ExportRoutes.Recheck;
import io.shredlog.migration.api.ExportRoutes.Search;
import io.shredlog.migration.api.FindRoutes;
import io.shredlog.migration.api.FindRoutes.Readmitted;
import io.shredlog.migration.api.FindRoutes.Traces;
import io.shredlog.migration.export.LeaderSearch.Request;
import io.shredlog.migration.export.LeaderSearch.Tracing;
import io.shredlog.migration.export.WantedIds.Listed;
import io.shredlog.migration.history.Histories;
import io.shredlog.partitions.Partitions;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link ExportRoutes} and {@link FindRoutes}. There is no index by person, so each leader
 * reads its partition, once for a whole list. The caller keeps the places, so this node keeps
 * nothing between calls.
 */
public final class PersonSearch {
  private static final Duration PER_TRY = Duration.ofSeconds(12);
  private static final Duration LIMIT = Duration.ofSeconds(25);

  private final NodeContext node;
  private final Workers bulk;
  private final Keys keys;
  private final FormSearch forms;
  private final LeaderSearch leader;

  public PersonSearch(NodeContext node, Keys keys, Partitions partitions, Histories histories) {
    this.node = node;
    this.bulk = node.env().threads().bulk();
    this.keys = keys;
    this.forms = FormSearch.of(node, keys.inspector());
    this.leader = new LeaderSearch(node, keys, partitions, histories);
  }

  public void start() {
    leader.start();
    node.admin()
        .serve(
            ExportRoutes.EXPORT,
            (user, search) -> withRows(rows -> answer(rows, user, search, false)));
    // A pass is good only for the operation that the audit trail has.
    node.admin()
        .serve(
            FindRoutes.FIND,
            (user, search) -> withRows(rows -> answer(rows, "find\n" + user, search, true)));
    node.admin()
        .serve(
            ExportRoutes.RECHECK,
            (user, list) ->
                withRows(rows -> CompletableFuture.completedFuture(recheck(rows, user, list))));
  }

  private <R> CompletableFuture<R> withRows(Function<Rows, CompletableFuture<R>> work) {
    return node.metadata().latest().thenComposeAsync(work, bulk);
  }

  private CompletableFuture<Found> answer(Rows rows, String user, Search search, boolean traces) {
    if (!traces && search.rivals() != null) {
      throw Refusal.invalid("`rivals` is for `person/find`.");
    }
    List<String> ids = idsOf(search);
    Pass pass = search.pass() == null ? null : passOf(user, search.pass());
    if (pass != null && ids != null) {
      pass.requireCovers(ids);
    }
    Place place = search.from();
    if (place != null && pass != null) {
      return search(rows, search, place, pass.list(), ids, traces);
    }
    if (ids == null || pass != null) {
      throw Refusal.invalid("Begin with `id` or `ids`, and then give the pass with each place.");
    }
    return place == null
        ? begin(rows, user, ids, traces)
        : search(rows, search, place, ExportRoutes.digestOf(ids), ids, traces);
  }

  private static @Nullable List<String> idsOf(Search search) {
    List<String> ids = search.ids();
    if (ids == null) {
      return search.id() == null ? null : List.of(search.id());
    }
    if (search.id() != null || ids.isEmpty() || ids.size() > ErasureRoutes.MOST_IDS) {
      throw Refusal.invalid(
          "Give either `id`, or between 1 and " + ErasureRoutes.MOST_IDS + " `ids`.");
    }
    return ids;
  }

  private Pass passOf(String user, String text) {
    return Pass.read(text, user, keys.hasher(), node.time().bestGuess());
  }

  private CompletableFuture<Found> begin(Rows rows, String user, List<String> ids, boolean traces) {
    ids.forEach(PersonId::parse);
    String pass = Pass.begin(ids, node.time().bestGuess()).textFor(user, keys.hasher());
    return forms
        .otherForms(ids)
        .thenApplyAsync(
            found -> {
              Found first = everyPlace(rows, found, pass);
              return traces
                  ? first.with(
                      new Traces(
                          List.of(),
                          List.of(),
                          null,
                          found.found(),
                          readmitted(ids),
                          importing(rows)))
                  : first;
            },
            bulk);
  }

  private List<String> importing(Rows rows) {
    return rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> stream.policy() != null && node.streams().isMirror(rows, stream.name()))
        .map(StreamInfo::name)
        .toList();
  }

  private List<Readmitted> readmitted(List<String> ids) {
    requireLease();
    var times = new TreeMap<Integer, Integer>();
    if (Life.anyIn(keys.erasureEntries())) {
      for (boolean ignoresCase : List.of(false, true)) {
        Listed later = Listed.of(ids, keys.hasher(), ignoresCase).laterLives(keys.erasureEntries());
        var lives = new TreeMap<Integer, Integer>();
        Arrays.stream(later.people()).forEach(person -> lives.merge(person, 1, Integer::sum));
        lives.forEach((person, count) -> times.merge(person, count, Math::max));
      }
    }
    return times.entrySet().stream().map(e -> new Readmitted(e.getKey(), e.getValue())).toList();
  }

  /** Under a lease, this node knows of every erasure that has reached {@code key-destroyed}. */
  private void requireLease() {
    if (!keys.leased()) {
      throw Refusal.unavailable("This node can't reach the keepers. Try again.");
    }
  }

  private Found everyPlace(Rows rows, FormSearch.Forms others, @Nullable String pass) {
    var links = new ArrayList<String>();
    var parsed = new HashMap<String, Policy>();
    var places = new ArrayList<Place>();
    var unsearchable = new ArrayList<String>();

    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      String policy = stream.policy();
      if (policy != null) {
        for (int partition = 0; partition < stream.partitions(); partition++) {
          places.add(new Place(stream.name(), partition, 0, null));
        }
        links.addAll(
            PartitionTraces.linksOf(
                stream.name(), stream.id(), parsed.computeIfAbsent(policy, Policy::parse)));
      } else if (stream.contents() == StreamInfo.Contents.PLAINTEXT) {
        unsearchable.add(stream.name());
      }
    }
    List<String> named = others.found().stream().map(ErasureRoutes.OtherCase::knownAs).toList();
    return Found.first(places, unsearchable, named, others.partial(), pass, marks(rows))
        .declaring(links);
  }

  /** Another policy, or an assignment, may find other people in the events that were read. */
  private Map<String, String> marks(Rows rows) {
    var marks = new TreeMap<String, String>();
    for (StreamInfo stream : rows.all(StreamInfo.TABLE)) {
      String policy = stream.policy();
      if (policy != null) {
        String place = stream.id() + "." + stream.partitions() + "." + keys.epoch();
        long assignments = Quarantines.assignments(rows, stream.id());
        marks.put(stream.name(), place + "." + assignments + "." + LeaderSearch.digestOf(policy));
      }
    }
    return marks;
  }

  private CompletableFuture<Found> search(
      Rows rows,
      Search search,
      Place place,
      String digest,
      @Nullable List<String> ids,
      boolean traces) {
    StreamInfo stream = StreamInfo.require(rows, place.stream());
    String policy = stream.policy();
    if (policy == null || place.partition() < 0 || place.partition() >= stream.partitions()) {
      throw Refusal.invalid("That is not a place to search. Use one from an earlier answer.");
    }
    Long most = search.mostEvents();
    if (most != null && most < 1) {
      throw Refusal.invalid("`most_events` must be 1 or more.");
    }
    Policy rules = Policy.parse(policy);
    boolean ignoresCase = rules.ignoresCase();
    Listed listed = ids == null ? null : Listed.of(ids, keys.hasher(), ignoresCase);
    GroupId group = stream.group(place.partition());
    Tracing tracing = null;
    if (traces) {
      List<String> links = PartitionTraces.linksOf(stream.name(), stream.id(), rules);
      boolean rivals = Boolean.TRUE.equals(search.rivals()) && !links.isEmpty();
      Listed folded = rivals && ids != null ? Listed.of(ids, keys.hasher(), true) : null;
      tracing = new Tracing(stream.id(), links, rivals ? digest + " " + true : null, folded);
    }
    String expected = Releases.allows(rows, Release.V0_7) ? LeaderSearch.digestOf(policy) : null;
    Request request;
    if (listed != null && search.id() != null && !traces) {
      List<KeyId> both = listed.ids().toList();
      KeyId other = both.size() > 1 ? both.getFirst() : null;
      request = new Request(group, both.getLast(), other, place, null, null, most, null, expected);
    } else {
      request =
          new Request(
              group,
              null,
              null,
              place,
              digest + " " + ignoresCase,
              listed,
              most,
              tracing,
              expected);
    }
    return node.leaders().call(group, LeaderSearch.SEARCH, request, PER_TRY, LIMIT);
  }

  private Erased recheck(Rows rows, String user, Recheck list) {
    passOf(user, list.pass()).requireCovers(list.ids());
    requireLease();
    var people = new TreeSet<Integer>();
    if (keys.ledgerPosition() > list.position()) {
      List<Purpose> purposes =
          rows.all(StreamInfo.TABLE).stream()
              .map(StreamInfo::policy)
              .filter(Objects::nonNull)
              .distinct()
              .flatMap(policy -> Policy.parse(policy).purposes().stream())
              .distinct()
              .toList();
      for (boolean ignoresCase : List.of(false, true)) {
        Listed firsts = Listed.of(list.ids(), keys.hasher(), ignoresCase);
        for (Listed listed : List.of(firsts, firsts.laterLives(keys.erasureEntries()))) {
          addErased(listed, listed.ids(), list.position(), people);
          purposes.forEach(
              one -> addErased(listed, one.idsOf(listed.ids()), list.position(), people));
        }
      }
    }
    return new Erased(List.copyOf(people), marks(rows));
  }

  private void addErased(Listed listed, KeyIds ids, long since, Set<Integer> people) {
    for (int id = 0; id < ids.size(); id++) {
      if (keys.erasedAt(ids.hi(id), ids.lo(id)) > since) {
        people.add(listed.people()[id]);
      }
    }
  }
}
