package io.shredlog.cli.erasure;

import io.shredlog.cli.search.SearchPass;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.keeper.ErasureState;
import java.util.List;
import java.util.function.Consumer;

/** Names the ids that match nobody, as one does that a spreadsheet has rounded. */
public final class UnseenIds {
  private UnseenIds() {}

  /** Tells which of these have neither a key nor an erasure, if any. */
  static void name(
      List<String> ids, boolean historyUnsealed, SearchPass.Cluster cluster, Consumer<String> say) {
    List<String> unseen =
        IdOptions.batches(ids).stream()
            .flatMap(
                some ->
                    cluster.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(some)).people().stream())
            .filter(person -> Boolean.FALSE.equals(person.hasKey()))
            .filter(person -> !person.state().reached(ErasureState.ACCEPTED))
            .map(ErasureRoutes.Person::id)
            .toList();
    if (!unseen.isEmpty()) {
      say.accept(describe(unseen, nobody(historyUnsealed)));
    }
  }

  static String nobody(boolean historyUnsealed) {
    return historyUnsealed ? "nobody in what is sealed so far" : "nobody";
  }

  public static String describe(List<String> ids, String matched) {
    return describe(ids.size(), ids.stream().limit(ErasureRoutes.MOST_NAMED).toList(), matched);
  }

  static String describe(int count, List<String> first, String matched) {
    int unnamed = count - first.size();
    return "%s matched %s: '%s'%s. Check %s spelling and kind."
        .formatted(
            count == 1 ? "1 id" : "%,d ids".formatted(count),
            matched,
            String.join("', '", first),
            unnamed > 0 ? " and %,d more".formatted(unnamed) : "",
            count == 1 ? "its" : "their");
  }
}
