package io.shredlog.erasureapi;

import static java.util.stream.Collectors.toSet;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.sealing.KeyIds;
import io.shredlog.sealing.PersonId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks up the {@link OtherForms} of a list's ids. Each id has several, so a long list goes in
 * slices: no worker is held for long, and the guesses are garbage before a collection has to copy
 * them.
 */
record FormSearch(NodeContext node, People people, KeyInspector keys) {
  private static final int MOST_CASES = 100_000;
  private static final int MOST_CASES_OF_ONE = 4096;
  private static final int LEAST_IDS_A_SLICE = 1024;

  /** Each slice costs a call to every key shard. */
  private static final int IDS_A_SLICE_AND_SHARD = 64;

  /** A slice spends most of its time waiting for the shards. */
  private static final int SLICES_A_CORE = 2;

  private static final int MOST_SLICES_AT_ONCE = 16;

  /** The other forms that aren't listed. It is partial if a key shard did not answer. */
  record Forms(List<OtherCase> found, boolean partial) {}

  CompletableFuture<Forms> otherForms(List<String> ids) {
    Set<String> listed = ids.stream().map(id -> new PersonId(id).text()).collect(toSet());
    int mostCases = Math.min(MOST_CASES_OF_ONE, MOST_CASES / ids.size());
    int size = Math.max(LEAST_IDS_A_SLICE, IDS_A_SLICE_AND_SHARD * node.settings().keyShards());
    List<Integer> starts = Stream.iterate(0, at -> at < ids.size(), at -> at + size).toList();
    var found = new ConcurrentSkipListMap<Integer, List<OtherCase>>();
    var partial = new AtomicBoolean();
    return Repeat.forEach(
            node.env().threads().live(),
            Math.min(MOST_SLICES_AT_ONCE, SLICES_A_CORE * node.env().threads().cores()),
            starts,
            start -> {
              if (partial.get()) {
                return Futures.done();
              }
              List<String> slice = ids.subList(start, Math.min(ids.size(), start + size));
              return withKeys(guesses(slice, listed, mostCases))
                  .thenAccept(
                      forms -> {
                        found.put(start, forms.found);
                        partial.compareAndSet(false, forms.partial);
                      });
            })
        .thenCombine(
            notAskedFor(texts(ids, listed)),
            (_, texts) ->
                new Forms(
                    Stream.concat(found.values().stream().flatMap(List::stream), texts.stream())
                        .distinct()
                        .toList(),
                    partial.get()));
  }

  private static List<OtherCase> guesses(List<String> ids, Set<String> listed, int mostCases) {
    var guesses = new ArrayList<OtherCase>();
    for (String id : ids) {
      for (String other : OtherForms.of(id, mostCases)) {
        if (!listed.contains(new PersonId(other).text())) {
          guesses.add(new OtherCase(id, other));
        }
      }
    }
    return guesses;
  }

  private static List<OtherCase> texts(List<String> ids, Set<String> listed) {
    var texts = new ArrayList<OtherCase>();
    for (String id : ids) {
      OtherForms.asText(id)
          .filter(text -> !listed.contains(text))
          .ifPresent(text -> texts.add(new OtherCase(id, text)));
    }
    return texts;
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
