package io.shredlog.cli.links;

import io.shredlog.cli.search.SearchPass;
import io.shredlog.cluster.admin.Route;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.ExportRoutes.Search;
import io.shredlog.migration.api.FindRoutes.Link;
import io.shredlog.migration.api.FindRoutes.Readmitted;
import io.shredlog.migration.api.FindRoutes.Seen;
import io.shredlog.migration.api.FindRoutes.Traces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Stands in for a cluster's searches and holds. An id's other form has a leading zero. */
public final class LinkedLog implements SearchPass.Cluster {
  public static final long SINCE = 1_700_000_000_000L;
  public static final long LONG_AGO = SINCE - 1_000_000;
  public static final long TODAY = SINCE + 1_000_000;

  private static final String LINK = "shop signup $.other";
  private static final int PARTITIONS = 2;

  /** It may claim no id. While it is quarantined, it names nobody. */
  record Event(String owner, long time, String claims, boolean isQuarantined) {}

  /** The command was killed. */
  static final class Cut extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** An event's place in this list is its offset, and that modulo two its partition. */
  final List<Event> events = new ArrayList<>();

  final Map<String, Integer> readmitted = new HashMap<>();
  final List<String> importing = new ArrayList<>();
  public final Map<String, Set<String>> holds = new HashMap<>();
  int offsetsAnAnswer = 10_000;
  int callsLeft = Integer.MAX_VALUE;
  Runnable beforeAPass = () -> {};

  private final List<List<String>> lists = new ArrayList<>();

  public LinkedLog write(String owner, long time, String claims) {
    events.add(new Event(owner, time, claims, false));
    return this;
  }

  LinkedLog link(String owner, String claims) {
    return write(owner, LONG_AGO, claims);
  }

  void assignAll() {
    events.replaceAll(event -> new Event(event.owner, event.time, event.claims, false));
  }

  List<Event> readable() {
    return events.stream().filter(event -> !event.isQuarantined).toList();
  }

  List<String> formsOf(String id) {
    String form = id.startsWith("0") ? id.substring(1) : "0" + id;
    return readable().stream().map(Event::owner).filter(form::equals).limit(1).toList();
  }

  @Override
  public <Q, R> R call(Route<Q, R> route, Q request) {
    if (callsLeft-- == 0) {
      throw new Cut();
    }
    Object reply =
        switch (request) {
          case Search search -> search.from() == null ? begin(search) : read(search);
          case ErasureRoutes.Ids some when route.equals(ErasureRoutes.HOLD_SHOW) ->
              new ErasureRoutes.HoldRefs(
                  some.ids().stream().flatMap(id -> holdsOn(id).stream()).toList(), null);
          case ErasureRoutes.Ids some ->
              new ErasureRoutes.Shown(some.ids().stream().map(this::show).toList(), List.of(), 0L);
          default -> throw new IllegalArgumentException(route.toString());
        };
    return route.reply().cast(reply);
  }

  public Set<String> holdsOn(String id) {
    return holds.computeIfAbsent(id, _ -> new HashSet<>());
  }

  private ErasureRoutes.Person show(String id) {
    return new ErasureRoutes.Person(id, ErasureState.NONE, true, !holdsOn(id).isEmpty(), 0);
  }

  private Found begin(Search search) {
    beforeAPass.run();
    List<String> ids = search.id() != null ? List.of(search.id()) : search.ids();
    lists.add(ids);
    var forms = new ArrayList<OtherCase>();
    var lives = new ArrayList<Readmitted>();
    for (int person = 0; person < ids.size(); person++) {
      String id = ids.get(person);
      if (ids.size() <= 1000) {
        formsOf(id).forEach(form -> forms.add(new OtherCase(id, form)));
      }
      if (readmitted.containsKey(id)) {
        lives.add(new Readmitted(person, readmitted.get(id)));
      }
    }
    List<Place> places =
        IntStream.range(0, PARTITIONS).mapToObj(n -> new Place("shop", n, 0, null)).toList();
    return Found.first(
            places, List.of(), List.of(), false, "" + (lists.size() - 1), Map.of("shop", "1"))
        .declaring(List.of(LINK))
        .with(new Traces(List.of(), List.of(), null, forms, lives, List.copyOf(importing)));
  }

  private Found read(Search search) {
    var numbers = new HashMap<String, Integer>();
    lists.get(Integer.parseInt(search.pass())).forEach(id -> numbers.put(id, numbers.size()));
    Place place = search.from();
    long end = place.endOffset() == null ? events.size() : place.endOffset();
    long next = Math.min(end, place.offset() + offsetsAnAnswer);
    var links = new ArrayList<Link>();
    var seen = new ArrayList<Seen>();
    int unattributed = 0;
    for (int offset = (int) place.offset(); offset < next; offset++) {
      Event event = events.get(offset);
      if (offset % PARTITIONS != place.partition()) {
        continue;
      } else if (event.isQuarantined) {
        unattributed++;
        continue;
      }
      Integer person = numbers.get(event.owner);
      if (person != null) {
        seen.add(new Seen(person, event.time, event.time));
      }
      Integer claimed = search.rivals() ? numbers.get(event.claims) : null;
      if (event.claims != null && (person != null || claimed != null)) {
        List<Integer> listedAs = claimed == null ? List.of() : List.of(claimed);
        links.add(
            new Link(
                person, event.owner, event.claims, listedAs, LINK, Long.MIN_VALUE, Long.MAX_VALUE));
      }
    }
    List<Place> left =
        next < end ? List.of(new Place("shop", place.partition(), next, end)) : List.of();
    return Found.piece(List.of(), List.of(), left, unattributed, 0, 0, 0)
        .with(new Traces(links, seen, (long) events.size(), List.of(), List.of(), List.of()));
  }
}
