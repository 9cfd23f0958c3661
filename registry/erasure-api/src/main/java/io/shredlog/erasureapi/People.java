package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.KeptWhere;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.PersonIds;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.keeper.ledger.Requests.Growth;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the ids that operators type into the key ids that the registry knows. */
public final class People {

  private final NodeContext node;
  private final LedgerClient ledger;
  private volatile @Nullable PersonHasher hasher;

  public People(NodeContext node, LedgerClient ledger) {
    this.node = node;
    this.ledger = ledger;
  }

  /**
   * Some people's key ids. A person has several where their id has letters, since any stream, now
   * or later, may ignore their case; and where it is like {@code 17.0}, which as a JSON number is
   * person 17.
   *
   * @param typed each person's id as it was given
   * @param spelt the same, or as a hold has it
   * @param forms the texts to announce
   * @param starts where each person's key ids start, and then where the last one's end
   * @param further which of them a request made under an earlier release did not cover
   * @param past which of them are of lives that a later one has followed
   */
  record Named(
      List<String> typed,
      List<String> spelt,
      List<String> forms,
      int[] starts,
      KeyIds ids,
      BitSet further,
      BitSet past,
      LaterLives lives) {
    /** With each later life as one more id. The present ones come last, in the same order. */
    Named with(LaterLives later) {
      if (later.byFirstId().isEmpty()) {
        return this;
      }
      var all = new ArrayList<KeyId>();
      int[] from = new int[starts.length];
      var stillFurther = new BitSet();
      var ended = new BitSet();
      for (int person = 0; person < count(); person++) {
        List<KeyId> firsts = idsOf(person, _ -> true);
        int most = firsts.stream().mapToInt(id -> later.after(id).size()).max().orElse(0);
        for (int life = 0; life < most; life++) {
          for (KeyId first : firsts) {
            if (life < later.after(first).size()) {
              ended.set(all.size());
              all.add(life == 0 ? first : later.after(first).get(life - 1));
            }
          }
        }
        for (int form : formsOf(person).toArray()) {
          stillFurther.set(all.size(), further.get(form));
          all.add(later.present(id(form)));
        }
        from[person + 1] = all.size();
      }
      return new Named(typed, spelt, forms, from, KeyIds.of(all), stillFurther, ended, later);
    }

    /** The latest life of each of their ids. An exact one's may have ended long ago. */
    IntStream presentFormsOf(int person) {
      return formsOf(person).filter(form -> !past.get(form));
    }

    /**
     * Their ids by life, the present one last. The spellings that share a case-blind id share its
     * lives too, so an exact id belongs to the life in which it was erased.
     */
    List<int[]> byLife(int person, Found found) {
      List<KeyId> later =
          formsOf(person)
              .mapToObj(form -> lives.after(id(form)))
              .max(Comparator.comparingInt(List::size))
              .orElseThrow();
      IntUnaryOperator lifeOf =
          form -> {
            long position = found.positions()[form];
            return (int)
                later.stream()
                    .filter(
                        life -> position <= 0 || lives.begunAt().getOrDefault(life, 0L) < position)
                    .count();
          };
      return IntStream.rangeClosed(0, later.size())
          .mapToObj(
              life -> formsOf(person).filter(form -> lifeOf.applyAsInt(form) == life).toArray())
          .filter(forms -> forms.length > 0)
          .toList();
    }

    /** How many have begun, the first included, for whichever of their ids has had most. */
    int livesOf(int person) {
      return 1 + formsOf(person).map(form -> lives.after(id(form)).size()).max().orElse(0);
    }

    PersonIds grouped() {
      return new PersonIds(ids, starts);
    }

    List<String> textsOf(int person) {
      return People.formsOf(parse(spelt.get(person))).stream().map(PersonId::text).toList();
    }

    int count() {
      return starts.length - 1;
    }

    int count(IntPredicate test) {
      return (int) IntStream.range(0, count()).filter(test).count();
    }

    /** In all their lives. */
    IntStream formsOf(int person) {
      return IntStream.range(starts[person], starts[person + 1]);
    }

    KeyId id(int form) {
      return ids.get(form);
    }

    boolean held(int person, Found found) {
      return formsOf(person).anyMatch(form -> found.positions()[form] < 0)
          || purposes(person, found).anyMatch(PurposeStates::held);
    }

    /** One for each of the person's ids, or none if no purpose is set. */
    Stream<PurposeStates> purposes(int person, Found found) {
      PurposeStates.OfList all = found.purposes();
      return all == null ? Stream.empty() : formsOf(person).mapToObj(all::get);
    }

    Stream<Kept> kept(int person, Found found) {
      return kept(person, formsOf(person), found);
    }

    /** Of some of their ids. */
    Stream<Kept> kept(int person, IntStream forms, Found found) {
      return forms
          .mapToObj(found::purposesOf)
          .flatMap(one -> one.kept().stream())
          .distinct()
          .map(
              kept ->
                  Kept.of(
                      kept,
                      KeptWhere.of(
                          idsOf(person, _ -> true),
                          idsOf(person, form -> found.purposesOf(form).kept().contains(kept)))));
    }

    /** What an erasure that waits for the person's hold would keep, or null if nothing. */
    @Nullable List<String> keptAtRelease(int person, Found found) {
      List<String> kept =
          purposes(person, found)
              .flatMap(one -> Stream.ofNullable(one.keptAtRelease()))
              .flatMap(List::stream)
              .distinct()
              .toList();
      return kept.isEmpty() ? null : kept;
    }

    private List<KeyId> idsOf(int person, IntPredicate wanted) {
      return formsOf(person).filter(wanted).mapToObj(this::id).toList();
    }

    /** The states of the purposes that were asked for alone, in this very spelling. */
    SortedMap<String, ErasureState> askedAlone(int person, Found found) {
      var states = new TreeMap<String, ErasureState>();
      List<PurposeStates> present =
          found.purposes() == null
              ? List.of()
              : formsOf(person)
                  .filter(form -> found.positions()[form] <= 0)
                  .mapToObj(found::purposesOf)
                  .toList();
      present.stream().limit(1).forEach(first -> states.putAll(first.asked()));
      present.forEach(
          one -> {
            states.keySet().retainAll(one.asked().keySet());
            states.replaceAll(
                (name, state) ->
                    Collections.min(List.of(state, one.asked().getOrDefault(name, state))));
          });
      return states;
    }

    ErasureState state(int person, Found found) {
      return state(formsOf(person), found);
    }

    /** Of some of a person's ids. */
    ErasureState state(IntStream forms, Found found) {
      return forms
          .filter(form -> !further.get(form) || found.positions()[form] != 0)
          .mapToObj(found::stateOf)
          .min(ErasureState::compareTo)
          .orElse(ErasureState.NONE);
    }
  }

  /** The hasher, whose key never changes. */
  public CompletableFuture<PersonHasher> hasher() {
    PersonHasher known = hasher;
    return known != null
        ? CompletableFuture.completedFuture(known)
        : ledger.identity().thenApply(identity -> hasher = new PersonHasher(identity.hashKey()));
  }

  /** What erasing some ids would add to a ledger in which nobody is erased, held or readmitted. */
  CompletableFuture<Growth> mostGrowthOf(List<String> ids, int purposes) {
    return hasher()
        .thenApplyAsync(
            h -> {
              Named named = name(h, ids, ids, Map.of());
              return Growth.atMost(named.ids.size(), purposes)
                  .withNoticeOf(IdTexts.encode(named.forms).length);
            },
            workers());
  }

  /** Refuses the whole list if any id is wrong. */
  CompletableFuture<Named> name(List<String> ids) {
    return name(ids, position -> position < 0);
  }

  /** The same for an erasure, which also takes the keys that earlier releases gave a namesake. */
  CompletableFuture<Named> nameForErasure(List<String> ids, NamesakeKeys namesakes) {
    return name(ids)
        .thenCompose(
            named ->
                hasher()
                    .thenComposeAsync(
                        h -> withKeysOfNamesakes(h, named, namesakes),
                        node.env().threads().live()));
  }

  private CompletableFuture<Named> withKeysOfNamesakes(
      PersonHasher hasher, Named named, NamesakeKeys keys) {
    List<String> namesakes = namesakesAmong(hasher, named.typed);
    if (namesakes.isEmpty()) {
      return CompletableFuture.completedFuture(named);
    }
    return Futures.all(namesakes.stream().map(id -> keys.toDestroy(hasher, parse(id))).toList())
        .thenCombine(
            earlierIdsInUse(hasher, namesakes),
            (doomed, inUse) -> {
              var earlier = new HashMap<String, List<KeyId>>();
              for (int n = 0; n < namesakes.size(); n++) {
                List<KeyId> requested = inUse.getOrDefault(namesakes.get(n), List.of());
                earlier.put(
                    namesakes.get(n),
                    Stream.concat(requested.stream(), doomed.get(n).stream()).distinct().toList());
              }
              return name(hasher, named.typed, named.spelt, earlier).with(named.lives);
            });
  }

  private static List<String> namesakesAmong(PersonHasher hasher, List<String> ids) {
    return ids.stream().filter(id -> !hasher.earlierIdsOfNamesake(parse(id)).isEmpty()).toList();
  }

  /** The same for a hold, which is too late for someone who was erased in quotes. */
  CompletableFuture<Named> nameForHold(List<String> ids) {
    return name(ids, position -> position != 0);
  }

  static void requireCount(List<String> ids) {
    if (ids.isEmpty() || ids.size() > ErasureRoutes.MOST_IDS) {
      throw Refusal.invalid(
          "Give between 1 and " + ErasureRoutes.MOST_IDS + " ids in one request.");
    }
  }

  private CompletableFuture<Named> name(List<String> ids, LongPredicate quotedCounts) {
    requireCount(ids);
    Workers live = node.env().threads().live();
    return hasher()
        .thenComposeAsync(
            h ->
                asHeld(h, ids, quotedCounts)
                    .thenCombineAsync(
                        earlierIdsInUse(h, ids),
                        (held, earlier) ->
                            withLives(name(h, ids, held.ids, earlier), held.anyLives),
                        live)
                    .thenCompose(named -> named),
            live);
  }

  private CompletableFuture<Named> withLives(Named named, boolean any) {
    return any
        ? LaterLives.of(named.ids.toList(), true, ledger, workers()).thenApply(named::with)
        : CompletableFuture.completedFuture(named);
  }

  /** Whether anyone has been readmitted. */
  public CompletableFuture<Boolean> anyLives() {
    return LaterLives.anyIn(ledger);
  }

  /** Those of these ids' lives that have begun after the first. */
  public CompletableFuture<LaterLives> laterLives(List<KeyId> ids, boolean any) {
    return LaterLives.of(ids, any, ledger, workers());
  }

  /** The same question tells whether anyone has been readmitted, which saves a round trip. */
  private record Spelt(List<String> ids, boolean anyLives) {}

  /**
   * The ids, each in quotes if that is under a hold. Earlier releases named people so by a record
   * key that is a JSON string, and their holds must still keep what is now sealed without them.
   */
  private CompletableFuture<Spelt> asHeld(
      PersonHasher hasher, List<String> ids, LongPredicate quotedCounts) {
    record Quoted(int person, int form, KeyId key) {}
    var quoted = new ArrayList<Quoted>();
    for (int person = 0; person < ids.size(); person++) {
      List<PersonId> forms = parse(ids.get(person)).inQuotes();
      for (int form = 0; form < forms.size(); form++) {
        quoted.add(new Quoted(person, form, hasher.hash(forms.get(form))));
      }
    }
    KeyIds keys =
        KeyIds.of(Stream.concat(quoted.stream().map(Quoted::key), Stream.of(Life.ANY)).toList());
    return ledger
        .positionsOf(keys)
        .thenApply(
            positions -> {
              var spelt = new ArrayList<>(ids);
              IntStream.range(0, quoted.size())
                  .filter(n -> quotedCounts.test(positions[n]))
                  .mapToObj(quoted::get)
                  .forEach(
                      one ->
                          spelt.set(
                              one.person,
                              parse(ids.get(one.person)).inQuotes().get(one.form).text()));
              return new Spelt(spelt, positions[quoted.size()] > 0);
            });
  }

  /**
   * For those who are named like a day, the ids under which an earlier release held or erased them.
   * The others are left alone, since they may be the day's.
   */
  private CompletableFuture<Map<String, List<KeyId>>> earlierIdsInUse(
      PersonHasher hasher, List<String> ids) {
    var inUse = new HashMap<String, List<KeyId>>();
    List<String> namesakes = namesakesAmong(hasher, ids);
    List<KeyId> keys =
        namesakes.stream().flatMap(id -> hasher.earlierIdsOfNamesake(parse(id)).stream()).toList();
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(inUse);
    }
    return find(KeyIds.of(keys))
        .thenApply(
            found -> {
              for (int n = 0; n < keys.size(); n += 2) {
                if (found.positions()[n] != 0) {
                  int end = found.positions()[n + 1] != 0 ? n + 2 : n + 1;
                  inUse.put(namesakes.get(n / 2), keys.subList(n, end));
                }
              }
              return inUse;
            });
  }

  /** A long list is read in parts, and the progress is that of the last. */
  CompletableFuture<Found> find(Named people) {
    return find(people.ids);
  }

  CompletableFuture<Found> find(KeyIds ids) {
    return ledger.find(ids);
  }

  /** Where a long list is worked on. */
  Workers workers() {
    return node.env().threads().live();
  }

  // A case-blind id comes first. It leaves a gap on the erasure topic, and a request that ended in
  // one could not be confirmed by a commit.
  private static Named name(
      PersonHasher hasher, List<String> typed, List<String> ids, Map<String, List<KeyId>> earlier) {
    var forms = new ArrayList<String>(ids.size());
    var keys = new ArrayList<KeyId>(ids.size());
    int[] starts = new int[ids.size() + 1];
    var further = new BitSet();
    for (int person = 0; person < ids.size(); person++) {
      PersonId id = parse(ids.get(person));
      String given = id.text();
      List<KeyId> requested = earlier.getOrDefault(typed.get(person), List.of());
      keys.addAll(requested);
      for (PersonId form : formsOf(id)) {
        int first = keys.size();
        forms.add(form.text());
        further.set(first, first + addKeyIds(hasher, form, keys));
        // Earlier releases knew only the id as given, and the whole number that it begins with.
        if (!requested.isEmpty()
            || (!given.startsWith(form.text()) && given.equals(parse(typed.get(person)).text()))) {
          further.set(first, keys.size());
        }
      }
      starts[person + 1] = keys.size();
    }
    return new Named(
        typed, ids, forms, starts, KeyIds.of(keys), further, new BitSet(), LaterLives.NONE);
  }

  /** Adds every key id that a stream may have for one form, and says how many are further ones. */
  public static int addKeyIds(PersonHasher hasher, PersonId form, Collection<KeyId> keys) {
    List<KeyId> further = hasher.furtherIds(form);
    keys.addAll(further);
    addUsualKeyIds(hasher, form, keys);
    return further.size();
  }

  static void addUsualKeyIds(PersonHasher hasher, PersonId form, Collection<KeyId> keys) {
    if (form.hasCase()) {
      keys.add(hasher.hashInLowerCase(form));
    }
    keys.add(hasher.hash(form));
  }

  private static List<PersonId> formsOf(PersonId id) {
    List<PersonId> forms = id.forms();
    PersonId sharing = forms.getLast().sharingItsKey();
    return forms.contains(sharing)
        ? forms
        : Stream.concat(Stream.of(sharing), forms.stream()).toList();
  }

  static PersonId parse(@Nullable String text) {
    return PersonId.parse(text == null ? "" : text);
  }
}
