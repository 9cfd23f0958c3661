package io.shredlog.cli.links;

import io.shredlog.cli.links.PeopleFolder.Doubts;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.DeclaredLinks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The people that a command is about, as {@code person find} left them in a folder. */
public final class PeopleOptions {
  enum Skip {
    SKIP
  }

  @Option(
      names = "--people",
      paramLabel = "DIR",
      description = "The folder that `person find` wrote: those people, under all of their ids.")
  private @Nullable Path folder;

  @Option(
      names = "--doubts",
      paramLabel = "skip",
      description = "With --people, leave out the ids that have no verdict.")
  private @Nullable Skip doubts;

  /** Whether there is a folder, which then stands in place of any other ids. */
  public boolean givenInPlaceOf(boolean otherIds) {
    if (folder != null && otherIds) {
      throw Refusal.invalid("--people has its own ids. Give no others, nor options for a file.");
    } else if (folder == null && doubts != null) {
      throw Refusal.invalid("--doubts goes with --people DIR.");
    }
    return folder != null;
  }

  /** For a hold, which is to be quick, and harms nobody by taking a doubtful id. */
  public PeopleFolder.Hold toHold(SearchPass.Cluster cluster, String ref) throws IOException {
    try (var files = open()) {
      return files.search(cluster, null, null, _ -> {}).toHold(ref, orElse(Doubts.TAKE), cluster);
    }
  }

  /** Has the action release what the folder holds for a matter, and then forgets those holds. */
  public void release(SearchPass.Cluster cluster, String ref, Consumer<PeopleFolder.Release> action)
      throws IOException {
    try (var files = open()) {
      PeopleFolder search = files.search(cluster, null, null, _ -> {});
      PeopleFolder.Release release = search.toRelease(ref, cluster);
      action.accept(release);
      search.released(release);
    }
  }

  /** For what can't be taken back. It first searches what has been appended since. */
  public Look upToDate(SearchPass.Cluster cluster, @Nullable String ref, Consumer<String> progress)
      throws IOException {
    try (var files = open()) {
      return files.search(cluster, ref, null, progress).lookAgain(orElse(Doubts.REFUSE));
    }
  }

  private LockedFolder open() throws IOException {
    return LockedFolder.open(Objects.requireNonNull(folder));
  }

  private Doubts orElse(Doubts usual) {
    return doubts == null ? usual : Doubts.SKIP;
  }

  /** Says who is in, and who is left out. */
  public static String describe(Selection chosen) {
    return "%,d people, with %,d ids.".formatted(chosen.people().size(), chosen.ids().size())
        + (chosen.skipped() == 0 ? "" : " Left out in doubt: %,d ids.".formatted(chosen.skipped()))
        + (chosen.active().isEmpty()
            ? ""
            : " Left out as active: %,d people.".formatted(chosen.active().size()))
        + (chosen.held().isEmpty()
            ? ""
            : " Left out for a legal hold: %s."
                .formatted(
                    chosen.held().size() == 1
                        ? "1 person"
                        : "%,d people".formatted(chosen.held().size())));
  }

  /** For a command that was given plain ids. */
  public static String warning(List<String> streams) {
    return "These people may have other ids, which %s links to them. See `shredlog person find`."
        .formatted(DeclaredLinks.policiesOf(streams));
  }
}
