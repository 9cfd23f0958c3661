package io.shredlog.cli.erasure;

import io.shredlog.cli.links.PeopleOptions;
import io.shredlog.cli.links.Selection;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whom {@code erase --people} is to erase, as of the last look at the log and the holds. */
final class WholePeople {
  private final PeopleOptions folder;
  private final SearchPass.Cluster cluster;
  private final @Nullable String ref;
  private final Consumer<String> progress;
  private Selection chosen;

  WholePeople(
      PeopleOptions folder,
      SearchPass.Cluster cluster,
      @Nullable String ref,
      Consumer<String> progress)
      throws IOException {
    this.folder = folder;
    this.cluster = cluster;
    this.ref = ref;
    this.progress = progress;
    chosen = folder.upToDate(cluster, ref, progress).withoutTheHeld(cluster);
  }

  Selection chosen() {
    return chosen;
  }

  List<String> ids() {
    return chosen.inOrderOfErasure(new SecureRandom());
  }

  /**
   * Those of the confirmed ids that are still to go, since the question may have waited long. The
   * log is looked at last: the cluster heeds a late hold by itself, but not a late event.
   */
  List<String> stillDue(Consumer<String> say) throws IOException {
    Selection confirmed = chosen;
    chosen = chosen.withoutTheHeld(cluster).narrowedTo(folder.upToDate(cluster, ref, progress));
    if (!chosen.people().equals(confirmed.people())) {
      say.accept("Now: " + PeopleOptions.describe(chosen));
    }
    return ids();
  }

  void requireNoneHeld() {
    List<String> held = chosen.held();
    if (!held.isEmpty()) {
      throw Refusal.conflict(
          "A legal hold covers an id of %s, such as '%s', so none of their ids was sent. No request is kept for them: run this again after the release."
              .formatted(EraseCommand.count(held.size()), held.getFirst()));
    }
  }
}
