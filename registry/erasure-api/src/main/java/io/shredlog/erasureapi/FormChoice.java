package io.shredlog.erasureapi;

import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.erasureapi.ErasureRoutes.Accepted;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.keeper.ErasureState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Does what a request to erase says about its ids' other forms, or refuses if it doesn't say. */
record FormChoice(ErasureRoutes.Erase request, Previews previews, Workers workers) {
  /**
   * Whom to erase.
   *
   * @param partial a key shard could not be asked for other forms
   * @param early some history was unsealed, so a form may not have had its key
   */
  record Chosen(List<String> ids, boolean partial, boolean early) {}

  CompletableFuture<Chosen> choose() {
    List<String> ids = request.ids();
    boolean include = Boolean.TRUE.equals(request.includeOtherForms());
    if (Boolean.TRUE.equals(request.skipOtherForms())) {
      if (include) {
        throw Refusal.invalid("Set `skip_other_forms` or `include_other_forms`, not both.");
      }
      return CompletableFuture.completedFuture(new Chosen(ids, false, false));
    }
    boolean early = previews.historyIsUnsealed();
    return search(ids)
        .thenApply(
            forms -> {
              if (!include && !forms.found().isEmpty()) {
                // A refusal is logged, so it names no id.
                throw Refusal.invalid(
                    "Id number %d has another form, which may be the same person or someone else, so nobody was erased. See the forms with `erase/dry-run`. Then list them, or set `include_other_forms` or `skip_other_forms`."
                        .formatted(1 + ids.indexOf(forms.found().getFirst().id())));
              }
              forms.found().forEach(form -> form.requireHeldAlike(ids));
              Stream<String> others = forms.found().stream().map(OtherCase::knownAs).distinct();
              return new Chosen(
                  Stream.concat(ids.stream(), others).toList(), forms.partial(), early);
            });
  }

  /** Searches again once the shards answer, or once everyone in the awaited history has a key. */
  CompletableFuture<Accepted> finish(Chosen chosen, Accepted accepted) {
    boolean erased = accepted.state().reached(ErasureState.ERASED_IN_PART);
    boolean stillEarly = chosen.early && !erased;
    boolean mayFindMore =
        (chosen.partial && accepted.state().reached(ErasureState.KEY_DESTROYED))
            || (chosen.early && erased);
    if (!mayFindMore) {
      return CompletableFuture.completedFuture(accepted.withDoubts(chosen.partial, stillEarly));
    }
    return search(request.ids())
        .thenApply(
            forms -> {
              Set<String> listed = Set.copyOf(chosen.ids);
              if (!forms.found().stream().map(OtherCase::knownAs).allMatch(listed::contains)) {
                throw Refusal.conflict(ErasureRoutes.LATE_FORMS + " Send the request again.");
              }
              return accepted.withDoubts(forms.partial(), stillEarly);
            });
  }

  private CompletableFuture<FormSearch.Forms> search(List<String> ids) {
    People.requireCount(ids);
    return CompletableFuture.runAsync(() -> ids.forEach(People::parse), workers)
        .thenCompose(_ -> previews.search().otherForms(ids));
  }
}
