package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.erasureapi.ErasureRoutes.Person;
import io.shredlog.erasureapi.ErasureRoutes.Preview;
import io.shredlog.keeper.ErasureState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Says what erasing some people would do, and which of their ids may be misspelt. */
record Previews(
    NodeContext node, FormSearch search, PurposeKeys keys, List<String> linksDeclaredIn) {

  private record Counts(int known, int held, int erased, int unfinished) {}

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
    return search
        .otherForms(shown.stream().map(Person::id).toList())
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
                    others.found(),
                    unseen.stream().limit(ErasureRoutes.MOST_NAMED).toList(),
                    unknown || others.partial(),
                    kept.isEmpty() ? null : kept.stream().map(PurposeHandler::rowOf).toList(),
                    linksDeclaredIn.isEmpty() ? null : linksDeclaredIn));
  }

  /** Whether some ids may have no key yet, so that a search can't find them. */
  boolean historyIsUnsealed() {
    return Copies.anyOutstanding(node.metadata().image());
  }
}
