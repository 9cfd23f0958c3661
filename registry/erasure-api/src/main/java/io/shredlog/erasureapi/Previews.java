package io.shredlog.erasureapi;

import static java.util.stream.Collectors.toSet;

import io.shredlog.cluster.NodeContext;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.erasureapi.ErasureRoutes.Person;
import io.shredlog.erasureapi.ErasureRoutes.Preview;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.sealing.KeyIds;
import io.shredlog.sealing.PersonId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says what erasing some people would do, and which of their ids may be misspelt. */
record Previews(NodeContext node, People people, PurposeKeys keys) {
  private static final int MOST_CASES = 100_000;
  private static final int MOST_CASES_OF_ONE = 4096;

  private record Counts(int known, int held, int erased, int unfinished) {}

  /** The other forms that aren't listed. It is partial if a key shard did not answer. */
  record Forms(List<OtherCase> found, boolean partial) {}

  CompletableFuture<Preview> of(List<Person> shown) {
    int known = 0;
    int held = 0;
    int erased = 0;
    int unfinished = 0;
    var unseen = new ArrayList<String>();
    for (Person person : shown) {
      if (person.held()) {
        held++;
      } else if (person.state() == ErasureState.ERASED) {
        erased++;
      } else if (person.state().reached(ErasureState.ACCEPTED)) {
        unfinished++;
      } else if (!Boolean.FALSE.equals(person.hasKey())) {
        known++;
      } else {
        unseen.add(person.id());
      }
    }
    boolean unsealed = historyIsUnsealed();
    var counts = new Counts(known, held, erased, unfinished);
    boolean unknown = shown.stream().anyMatch(person -> person.hasKey() == null);
    return otherForms(shown.stream().map(Person::id).toList())
        .thenCombine(
            keys.kept(),
            (others, kept) ->
                new Preview(
                    counts.known,
                    unseen.size(),
                    counts.held,
                    counts.erased,
                    counts.unfinished,
                    unsealed,
                    others.found,
                    unseen.stream().limit(ErasureRoutes.MOST_NAMED).toList(),
                    unknown || others.partial,
                    kept.isEmpty() ? null : kept.stream().map(PurposeHandler::rowOf).toList()));
  }

  /** Whether some ids may have no key yet, so that a search can't find them. */
  boolean historyIsUnsealed() {
    return Copies.anyOutstanding(node.metadata().image());
  }

  CompletableFuture<Forms> otherForms(List<String> ids) {
    Set<String> listed = ids.stream().map(id -> new PersonId(id).text()).collect(toSet());
    int mostCases = Math.min(MOST_CASES_OF_ONE, MOST_CASES / ids.size());
    var guesses = new ArrayList<OtherCase>();
    var texts = new ArrayList<OtherCase>();
    for (String id : ids) {
      OtherForms.of(id, mostCases).stream()
          .filter(other -> !listed.contains(new PersonId(other).text()))
          .forEach(other -> guesses.add(new OtherCase(id, other)));
      OtherForms.asText(id)
          .filter(text -> !listed.contains(text))
          .ifPresent(text -> texts.add(new OtherCase(id, text)));
    }
    return withKeys(guesses)
        .thenCombine(
            notAskedFor(texts),
            (a, b) ->
                new Forms(
                    Stream.concat(a.found.stream(), b.stream()).distinct().toList(), a.partial));
  }

  private CompletableFuture<Forms> withKeys(List<OtherCase> guesses) {
    if (guesses.isEmpty()) {
      return CompletableFuture.completedFuture(new Forms(List.of(), false));
    }
    List<PersonId> spellings =
        guesses.stream().map(guess -> new PersonId(guess.knownAs())).toList();
    return people
        .hasher()
        .thenComposeAsync(
            h -> keys.inspectIfAble(KeyIds.of(spellings.stream().map(h::hash).toList())),
            node.env().threads().live())
        .thenApply(
            has ->
                new Forms(
                    those(guesses, guess -> has[guess] == KeyInspector.HAS_KEY),
                    has[has.length - 1] == KeyInspector.UNKNOWN));
  }

  // No binary key is ever named by these ids, so their text counts before it has a key.
  private CompletableFuture<List<OtherCase>> notAskedFor(List<OtherCase> texts) {
    if (texts.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return people
        .name(texts.stream().map(OtherCase::knownAs).toList())
        .thenCompose(
            named ->
                people
                    .find(named)
                    .thenApply(
                        found ->
                            those(
                                texts,
                                t -> !named.state(t, found).reached(ErasureState.ACCEPTED))));
  }

  private static List<OtherCase> those(List<OtherCase> forms, IntPredicate wanted) {
    return IntStream.range(0, forms.size()).filter(wanted).mapToObj(forms::get).toList();
  }
}
