package io.shredlog.cli.policy;

import io.shredlog.cli.AdminClient;
import io.shredlog.cli.Text;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.access.NamePatterns;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.cluster.streams.StreamRoutes.StreamView;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.sealing.Policy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Drafts a policy into a folder for each plaintext stream that matches, and has none. */
record Drafts(AdminClient client, List<String> match, PolicyFolder folder) {
  private static final int AT_ONCE = 4;

  /**
   * What became of one stream.
   *
   * @param kept whether it had a file already
   * @param problem why it has none, if so
   */
  record Outcome(String stream, boolean kept, List<String> unsure, @Nullable String problem) {}

  List<Outcome> write(UnaryOperator<String> draft, Consumer<String> progress) throws IOException {
    List<String> names =
        new NamePatterns(match)
                .select(
                    List.of(client.callPatiently(StreamRoutes.LIST, Nothing.NOTHING)),
                    StreamView::name,
                    "stream")
                .stream()
                .filter(view -> view.contents() == Contents.PLAINTEXT && view.policy() == null)
                .map(StreamView::name)
                .toList();
    Files.createDirectories(folder.folder());
    Map<String, String> present = PolicyFolder.read(folder.folder(), match);
    var outcomes = new ArrayList<Outcome>();
    names.stream()
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE, (String name) -> write(name, present.get(name), draft)))
        .forEach(
            outcome -> {
              outcomes.add(outcome);
              progress.accept("Drafted %d of %d.".formatted(outcomes.size(), names.size()));
            });
    return outcomes;
  }

  private Outcome write(String stream, @Nullable String present, UnaryOperator<String> draft) {
    try {
      String text = present == null ? draft.apply(stream) : present;
      if (present == null) {
        Files.writeString(folder.fileOf(stream), text, StandardOpenOption.CREATE_NEW);
      }
      return new Outcome(stream, present != null, Policy.parse(text).unsure(), null);
    } catch (Refusal refusal) {
      return new Outcome(stream, false, List.of(), refusal.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String text(List<Outcome> outcomes) {
    if (outcomes.isEmpty()) {
      return "Every stream that matches has a policy, or holds no personal data.";
    }
    return Text.table(
            List.of("STREAM", "FILE", "GUESSES"),
            outcomes,
            one ->
                List.of(
                    one.stream,
                    one.problem != null ? "none" : one.kept ? "kept" : "drafted",
                    one.unsure.size()))
        + "\nRead each file. Settle each guess under `unsure`, and then remove that list.";
  }

  static void requireAll(List<Outcome> outcomes) {
    var objections = new Objections();
    outcomes.forEach(
        one ->
            Optional.ofNullable(one.problem)
                .ifPresent(problem -> objections.add(one.stream, problem)));
    objections.requireNone("Some streams got no draft.");
  }
}
