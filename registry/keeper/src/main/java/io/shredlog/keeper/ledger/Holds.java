package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Command.Spelling;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.Purpose;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the ledger that says who is under a legal hold, and which requests wait for it. */
public final class Holds {
  // What each takes on the heap, but for the text of its reference. A request that waits has room
  // for the run that it will become.
  private static final int HOLD_BYTES = 400;
  private static final int WAITING_BYTES = 500;
  private static final int WAITING_ID_BYTES = 100;

  private static final int SETTING_BYTES = 200;
  private static final int MOST_ASKERS = 100;

  /**
   * A legal hold on one key id.
   *
   * @param by the exact id for which it was placed, unless a {@link Command.Hold} placed it
   * @param version the ledger's when it was last asked for; 0 if only by a {@link Command.Hold}
   */
  public record Hold(
      String ref, String principal, long atMillis, @Nullable KeyId by, long version) {}

  /** Who asked for an erasure, and under which reference. */
  public record Asker(@Nullable String ref, String principal, @Nullable Terms terms) {
    Asker(@Nullable String ref, String principal) {
      this(ref, principal, null);
    }

    /** The one purpose that is to go, or null for the person. */
    public @Nullable String purpose() {
      return Terms.orUsual(terms).purpose();
    }

    /** From someone's own id to the one that is asked for. */
    UnaryOperator<KeyId> wanted() {
      String only = purpose();
      return only == null ? UnaryOperator.identity() : new Purpose(only)::idOf;
    }
  }

  /**
   * A request to erase one person, with all their ids. It hangs on one of those that is held.
   *
   * @param settings the purposes as they were when it was made; absent before release 0.5.0
   */
  public record Waiting(
      KeyIds ids,
      Asker asker,
      @Nullable Spelling spelling,
      @Nullable Long askedAtMillis,
      @Nullable List<Purposes.Setting> settings) {
    Waiting(List<KeyId> person, Asker asker) {
      this(KeyIds.of(person), asker, null, null, null);
    }

    /** For one of a command's people. */
    static Waiting of(Command.ErasePeople request, int person, Purposes purposes) {
      return new Waiting(
          KeyIds.of(request.people().of(person)),
          request.asker(),
          request.spellings().get(person),
          request.context().agreedMillis(),
          request.context().goesByPerson() && request.asker().purpose() == null
              ? purposes.settings()
              : null);
    }
  }

  /**
   * A held key id.
   *
   * @param kept the first {@link Command.Erase} of this id alone
   */
  public record HeldId(
      KeyId id, List<Hold> holds, @Nullable Asker kept, @Nullable List<Waiting> waiting) {
    public List<Waiting> requests() {
      return waiting == null ? List.of() : waiting;
    }

    HeldId with(List<Hold> others) {
      return new HeldId(id, others, kept, waiting);
    }

    long heapBytes() {
      return holds.stream().mapToLong(hold -> heapBytesOfHold(hold.ref)).sum()
          + (kept == null ? 0 : Objects.toString(kept.ref, "").length())
          + requests().stream().mapToLong(Holds::heapBytesOf).sum();
    }
  }

  private final NavigableMap<KeyId, HeldId> held = new TreeMap<>();

  /** How many waiting requests have each id. */
  private final Map<KeyId, Integer> asked = new HashMap<>();

  /** By reference, how many requests for a person or an id are kept. */
  private final Map<String, Integer> keptUnder = new HashMap<>();

  private long heapBytes;
  private long changes;
  private long liftedInAll;

  public static long heapBytesOfHold(String ref) {
    return HOLD_BYTES + (long) ref.length();
  }

  static long heapBytesOf(Waiting request) {
    return WAITING_BYTES
        + (long) WAITING_ID_BYTES * request.ids.size()
        + Objects.toString(request.asker.ref, "").length()
        + Stream.ofNullable(request.settings)
            .flatMap(List::stream)
            .mapToLong(one -> SETTING_BYTES + Objects.toString(one.basis(), "").length())
            .sum()
        + (request.spelling == null ? 0 : request.spelling.heapBytes());
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Rises whenever a hold is placed or lifted. It is not replicated, so compare it in one term. */
  public long changes() {
    return changes;
  }

  /** How many of those changes lifted a hold. */
  public long lifted() {
    return liftedInAll;
  }

  int size() {
    return held.size();
  }

  public @Nullable HeldId get(KeyId id) {
    return held.get(id);
  }

  /** In order, after an id or from the first. */
  public Iterable<HeldId> after(@Nullable KeyId id) {
    return id == null ? held.values() : held.tailMap(id, false).values();
  }

  public List<HeldId> all() {
    return List.copyOf(held.values());
  }

  /** Whether a request to erase this id is kept, for its own hold or that of another of theirs. */
  public boolean isAskedFor(KeyId id) {
    HeldId entry = held.get(id);
    return (entry != null && entry.kept != null) || asked.containsKey(id);
  }

  /**
   * Whose requests for a person hang on these ids. The last is the person's exact id, which a
   * request for another spelling lacks.
   */
  public List<Asker> askersOf(List<KeyId> person) {
    KeyId exact = person.getLast();
    return entriesOf(person)
        .flatMap(
            entry ->
                Stream.concat(
                    Stream.ofNullable(entry.id.equals(exact) ? entry.kept : null),
                    entry.requests().stream()
                        .filter(request -> request.ids.toList().contains(exact))
                        .map(Waiting::asker)))
        .distinct()
        .limit(MOST_ASKERS)
        .toList();
  }

  /** Whether any request with that reference is kept. */
  public boolean keepsAnyOf(String ref) {
    return keptUnder.containsKey(ref);
  }

  boolean anyAfter(long version) {
    return held.values().stream()
        .flatMap(e -> e.holds.stream())
        .anyMatch(hold -> hold.version > version);
  }

  boolean covers(List<KeyId> person) {
    for (KeyId id : person) {
      if (held.containsKey(id)) {
        return true;
      }
    }
    return false;
  }

  /** The requests for whole people that hang on these ids. */
  Stream<Waiting> erasuresOf(List<KeyId> person) {
    return entriesOf(person)
        .flatMap(entry -> entry.requests().stream())
        .filter(request -> request.asker.purpose() == null);
  }

  /** Whether that very request is kept already. */
  boolean keeps(List<KeyId> person, Asker asker) {
    return entriesOf(person)
        .flatMap(entry -> entry.requests().stream())
        .anyMatch(other -> other.asker.equals(asker) && other.ids.toList().equals(person));
  }

  /** Keeps the request for a person whom a hold {@link #covers}. */
  void keep(Waiting request) {
    List<KeyId> person = request.ids.toList();
    if (!keeps(person, request.asker)) {
      HeldId first = entriesOf(person).findFirst().orElseThrow();
      put(new HeldId(first.id, first.holds, first.kept, plus(first.requests(), request)));
    }
  }

  /** Keeps the first request for one id, if it is held. */
  boolean keep(KeyId id, Asker asker) {
    HeldId entry = held.get(id);
    if (entry != null && entry.kept == null) {
      put(new HeldId(id, entry.holds, asker, entry.waiting));
    }
    return entry != null;
  }

  /**
   * Places a hold, and says whether it is new. One that is there takes the later version, so that
   * no earlier release lifts it.
   */
  boolean place(KeyId id, Hold hold) {
    HeldId entry = held.getOrDefault(id, new HeldId(id, List.of(), null, null));
    var holds = new ArrayList<>(entry.holds);
    for (int i = 0; i < holds.size(); i++) {
      Hold old = holds.get(i);
      if (old.ref.equals(hold.ref) && (!id.caseBlind() || Objects.equals(old.by, hold.by))) {
        long version = Math.max(old.version, hold.version);
        holds.set(
            i,
            new Hold(
                old.ref, old.principal, old.atMillis, hold.by == null ? old.by : hold.by, version));
        put(entry.with(List.copyOf(holds)));
        return false;
      }
    }
    put(entry.with(plus(holds, hold)));
    changes++;
    return true;
  }

  /**
   * Lifts those of people's own holds that are wanted, and none that another spelling placed.
   *
   * @param freed gets each id that has no hold left
   */
  int lift(List<List<KeyId>> people, Predicate<Hold> wanted, List<HeldId> freed) {
    int lifted = 0;
    for (KeyId id : people.stream().flatMap(List::stream).toList()) {
      lifted += id.caseBlind() ? 0 : lift(id, wanted, freed);
    }
    boolean anyUnlinked =
        people.stream()
            .flatMap(this::entriesOf)
            .anyMatch(entry -> unlinkedRefs(entry.id).findAny().isPresent());
    Set<String> ofAnyone = anyUnlinked ? refsOfUnknownSpellings() : Set.of();
    for (List<KeyId> person : people) {
      List<KeyId> blind =
          person.stream()
              .filter(KeyId::caseBlind)
              .flatMap(id -> Stream.of(id, Life.marker(id)))
              .toList();
      List<String> ofLowerCase = blind.stream().flatMap(id -> unlinkedRefs(id.exact())).toList();
      Predicate<Hold> own =
          hold ->
              hold.by == null
                  ? !ofAnyone.contains(hold.ref) && !ofLowerCase.contains(hold.ref)
                  : person.contains(hold.by);
      for (KeyId id : blind) {
        lifted += lift(id, wanted.and(own), freed);
      }
    }
    return lifted;
  }

  // A hold with no `by` on a case-blind id stays while any exact one of its reference may be a
  // spelling of it. The hashes tell whose spelling an exact id is only if it is in lower case.
  private Set<String> refsOfUnknownSpellings() {
    return held.keySet().stream()
        .filter(id -> !id.caseBlind())
        .flatMap(
            id -> unlinkedRefs(id).filter(ref -> unlinkedRefs(id.blind()).noneMatch(ref::equals)))
        .collect(Collectors.toSet());
  }

  /** Whether a person has a wanted hold that names no exact id. */
  boolean hasUnlinked(List<KeyId> person, Predicate<Hold> wanted) {
    return entriesOf(person)
        .flatMap(entry -> entry.holds.stream())
        .anyMatch(hold -> hold.by == null && wanted.test(hold));
  }

  private Stream<String> unlinkedRefs(KeyId id) {
    return Stream.ofNullable(held.get(id))
        .flatMap(entry -> entry.holds.stream())
        .filter(hold -> hold.by == null)
        .map(Hold::ref);
  }

  /** Lifts the wanted holds on one id, and gives their number. */
  int lift(KeyId id, Predicate<Hold> wanted, List<HeldId> freed) {
    HeldId entry = held.get(id);
    if (entry == null) {
      return 0;
    }
    List<Hold> left = entry.holds.stream().filter(wanted.negate()).toList();
    if (left.isEmpty()) {
      count(held.remove(id), -1);
      freed.add(entry);
    } else {
      put(entry.with(left));
    }
    int lifted = entry.holds.size() - left.size();
    changes += lifted;
    liftedInAll += lifted;
    return lifted;
  }

  void put(HeldId entry) {
    count(held.put(entry.id, entry), -1);
    count(entry, 1);
  }

  private void count(@Nullable HeldId entry, int sign) {
    if (entry == null) {
      return;
    }
    heapBytes += sign * entry.heapBytes();
    if (entry.kept != null) {
      add(keptUnder, entry.kept.ref, sign);
    }
    for (Waiting request : entry.requests()) {
      add(keptUnder, request.asker.ref, sign);

      request.ids.toList().stream().map(request.asker.wanted()).forEach(id -> add(asked, id, sign));
    }
  }

  private Stream<HeldId> entriesOf(List<KeyId> person) {
    return person.stream().flatMap(id -> Stream.ofNullable(held.get(id)));
  }

  private static <K> void add(Map<K, Integer> counts, @Nullable K key, int amount) {
    if (key != null) {
      counts.merge(key, amount, (a, b) -> a + b == 0 ? null : a + b);
    }
  }

  private static <T> List<T> plus(List<T> some, T more) {
    return Stream.concat(some.stream(), Stream.of(more)).toList();
  }
}
