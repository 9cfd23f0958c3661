package io.shredlog.erasureapi;

import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.erasureapi.ErasureRoutes.Accepted;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.erasureapi.ListJob.Stage;
import io.shredlog.erasureapi.ListJob.Step;
import io.shredlog.keeper.ErasureState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Does what a request to erase says about its ids' other forms, or refuses if it doesn't say. */
record FormChoice(ErasureRoutes.Erase request, Previews previews, ListJob job) {
  /**
   * Whom to erase.
   *
   * @param early some history was unsealed, so a form may not have had its key
   */
  record Chosen(List<String> ids, boolean early) {}

  CompletableFuture<Chosen> choose() {
    List<String> ids = request.ids();
    boolean include = Boolean.TRUE.equals(request.includeOtherForms());
    if (Boolean.TRUE.equals(request.skipOtherForms())) {
      if (include) {
        throw Refusal.invalid("Set `skip_other_forms` or `include_other_forms`, not both.");
      }
      return CompletableFuture.completedFuture(new Chosen(ids, false));
    }
    // It stands for the whole search, so a later turn must not ask again.
    return job.step(
            new Step(Stage.BEGUN, 0),
            () -> CompletableFuture.completedFuture(previews.historyIsUnsealed()))
        .thenCompose(early -> choose(ids, include, early));
  }

  private CompletableFuture<Chosen> choose(List<String> ids, boolean include, boolean early) {
    return search(
            Stage.SEARCHED, "Nobody was erased. Send the request again, or set `skip_other_forms`.")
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
              return new Chosen(Stream.concat(ids.stream(), others).toList(), early);
            });
  }

  /** Searches again once everyone in the awaited history has a key. */
  CompletableFuture<Accepted> finish(Chosen chosen, Accepted accepted) {
    boolean erased = accepted.state().reached(ErasureState.ERASED_IN_PART);
    if (!chosen.early || !erased) {
      return CompletableFuture.completedFuture(chosen.early ? accepted.beforeSealing() : accepted);
    }
    return Futures.afterCommit(
            search(Stage.SEARCHED_AGAIN, ErasureRoutes.LATE_FORMS + " Send the request again."))
        .thenApply(
            forms -> {
              Set<String> listed = Set.copyOf(chosen.ids);
              if (!forms.found().stream().map(OtherCase::knownAs).allMatch(listed::contains)) {
                throw Refusal.because(
                    Refusal.Kind.TIMED_OUT,
                    ErasureRoutes.LATE_FORMS + " Send the request again.",
                    RefusalReason.STOPPED_PART_WAY);
              }
              return accepted;
            });
  }

  private CompletableFuture<FormSearch.Forms> search(Stage stage, String otherwise) {
    return previews
        .search()
        .otherForms(request.ids(), job, stage)
        .thenApply(
            forms -> {
              if (forms.partial()) {
                throw Refusal.unavailable(
                    "A key shard is not answering, so other forms can't be looked for. "
                        + otherwise);
              }
              return forms;
            });
  }
}
