package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.erasureapi.ErasureRoutes.Life;
import io.shredlog.erasureapi.ErasureRoutes.Person;
import io.shredlog.erasureapi.ErasureRoutes.Shown;
import io.shredlog.erasureapi.People.Named;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.sealing.ids.Purpose;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@code erasure/show}: where people stand, life by life. */
record PersonAccounts(NodeContext node, LedgerClient ledger, People people, PurposeKeys keys) {
  /**
   * What is known of a list's key ids.
   *
   * @param has what the key shards say of each
   * @param ofPurposes for each purpose, the position of each one's id for it
   */
  private record Facts(Named named, Found found, byte[] has, List<long[]> ofPurposes) {}

  CompletableFuture<Shown> show(List<String> ids) {
    return show(ids, true);
  }

  /** Without the positions of their purposes, which take a look-up each. */
  CompletableFuture<Shown> inBrief(List<String> ids) {
    return show(ids, false);
  }

  // The shards are asked second, so a person shown as key-destroyed is never shown with a key that
  // they had only before.
  private CompletableFuture<Shown> show(List<String> ids, boolean withPurposes) {
    return people
        .name(ids)
        .thenCompose(
            named ->
                people
                    .find(named)
                    .thenCompose(
                        found ->
                            keys.inspectIfAble(named.ids())
                                .thenCombineAsync(
                                    withPurposes && found.purposes() != null
                                        ? purposePositions(named)
                                        : CompletableFuture.completedFuture(List.<long[]>of()),
                                    (has, later) -> shown(new Facts(named, found, has, later)),
                                    people.workers())));
  }

  private CompletableFuture<List<long[]>> purposePositions(Named named) {
    return ledger
        .call(LedgerQueries.PURPOSES, Nothing.NOTHING)
        .thenComposeAsync(
            all ->
                Futures.all(
                    Stream.of(all)
                        .map(one -> ledger.positionsOf(new Purpose(one.name()).idsOf(named.ids())))
                        .toList()),
            people.workers());
  }

  private Shown shown(Facts facts) {
    Named named = facts.named;
    List<Person> shown =
        IntStream.range(0, named.count()).mapToObj(p -> personAt(p, facts)).toList();
    boolean isOne = named.count() == 1;
    List<Long> ofPurposes = isOne ? purposePositions(named.formsOf(0).toArray(), facts) : List.of();
    long last =
        Stream.concat(shown.stream().map(Person::position), ofPurposes.stream())
            .reduce(0L, Math::max);
    boolean anyHeld = shown.stream().anyMatch(person -> person.state() == ErasureState.HELD);
    return new Shown(
        shown,
        ErasureHandler.withHolds(
            Copies.waitingFor(node.metadata().image(), facts.found.progress(), last), anyHeld),
        facts.found.version(),
        ofPurposes.isEmpty() ? null : ofPurposes,
        isOne ? named.keptAtRelease(0, facts.found) : null);
  }

  private static Person personAt(int p, Facts facts) {
    Named named = facts.named;
    Found found = facts.found;
    List<Life> lives =
        named.byLife(p, found).stream().map(forms -> lifeOf(p, forms, facts)).toList();
    List<Long> past = lives.stream().limit(lives.size() - 1L).map(Life::position).toList();
    boolean hasKey = named.formsOf(p).anyMatch(form -> facts.has[form] == KeyInspector.HAS_KEY);
    boolean unknown =
        !hasKey && named.formsOf(p).anyMatch(form -> facts.has[form] == KeyInspector.UNKNOWN);
    var alone = named.askedAlone(p, found);
    return new Person(
        named.typed().get(p),
        named.state(p, found),
        unknown ? null : hasKey,
        named.held(p, found),
        lives.getLast().position(),
        alsoMeans(named, p, found),
        Kept.latest(named.kept(p, found)),
        alone.isEmpty() ? null : alone,
        past.isEmpty() ? null : past,
        past.isEmpty() && lives.getLast().purposePositions().isEmpty() ? null : lives);
  }

  private static Life lifeOf(int person, int[] forms, Facts facts) {
    Named named = facts.named;
    ErasureState state = named.state(IntStream.of(forms), facts.found);
    return new Life(
        state,
        state.reached(ErasureState.ACCEPTED) ? lastOf(forms, facts.found.positions()) : 0,
        Kept.latest(named.kept(person, IntStream.of(forms), facts.found)),
        purposePositions(forms, facts),
        IntStream.of(forms).allMatch(form -> named.id(form).caseBlind()) ? "ignore-case" : null);
  }

  private static List<Long> purposePositions(int[] forms, Facts facts) {
    return facts.ofPurposes.stream()
        .map(positions -> lastOf(forms, positions))
        .filter(at -> at > 0)
        .distinct()
        .toList();
  }

  private static long lastOf(int[] forms, long[] positions) {
    return IntStream.of(forms).mapToLong(form -> positions[form]).reduce(0, Math::max);
  }

  /** Erasing 17 leaves alone whoever has the text 17.0 for an id, so each has a state. */
  private static ErasureRoutes.@Nullable Meaning alsoMeans(Named named, int person, Found found) {
    ErasureState last = found.stateOf(named.starts()[person + 1] - 1);
    if (last.compareTo(named.state(person, found)) <= 0) {
      return null;
    }
    String id = named.textsOf(person).getLast();
    return id.equals(People.parse(named.typed().get(person)).text())
        ? null
        : new ErasureRoutes.Meaning(id, last);
  }
}
