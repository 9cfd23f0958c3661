package io.shredlog.cli.person;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.erasure.IdOptions;
import io.shredlog.cli.links.PeopleOptions;
import io.shredlog.cli.links.Selection;
import io.shredlog.cli.search.Gaps;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.env.Refusal;
import io.shredlog.migration.api.ExportRoutes.Exported;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.api.FindRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Answers access requests. */
@Command(
    name = "export",
    description = {
      "Give every event that names a person, with other people's values left out.",
      "A whole list takes about as long as one person. With --out, running it again goes on from where it stopped."
    })
public final class ExportCommand extends ClusterCommand {
  private static final Duration SAVE_EVERY = Duration.ofSeconds(3);

  record Export(
      String id,
      List<Exported> events,
      List<String> unsearchable,
      long unattributed,
      long lost,
      @Nullable List<String> otherForms,
      @Nullable Boolean formsUnknown) {}

  @Mixin IdOptions people = new IdOptions();
  @Mixin PeopleOptions found = new PeopleOptions();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Write a file of JSON lines for each person into this new folder.")
  @Nullable Path out;

  @Option(
      names = "--ref",
      paramLabel = "TEXT",
      description = "A ticket's number, for the audit trail. It is kept for ever.")
  @Nullable String ref;

  @Option(
      names = "--max-rate",
      paramLabel = "N",
      description = "Read at most this many events a second, over all streams.")
  @Nullable Long maxRate;

  private boolean warnsOfLinks = true;

  @Override
  protected void run() throws IOException {
    if (maxRate != null && maxRate < 1) {
      throw Refusal.invalid("--max-rate must be 1 or more. Leave it out for no limit.");
    }
    boolean isWhole = found.givenInPlaceOf(people.anyGiven());
    if (out == null && (isWhole || (people.given() && !people.single()))) {
      throw Refusal.invalid("Each person of a list gets a file. Add --out DIR.");
    }
    if (out != null && isWhole) {
      warnsOfLinks = false;
      Selection chosen = found.upToDate(client()::callPatiently, ref, this::progress).chosen();
      say(PeopleOptions.describe(chosen));
      writeAll(chosen.requireSomeone().ids(), chosen.people(), out);
      return;
    }
    List<String> ids = people.read(this::say, this::client);
    if (out == null) {
      printOne(ids.getFirst());
    } else {
      writeAll(ids, null, out);
    }
  }

  private SearchPass begin(List<String> ids) {
    var pass = new SearchPass(client()::callPatiently, ids, ref, maxRate);
    List<String> links = pass.first().declaredLinks();
    if (links != null && warnsOfLinks) {
      warnsOfLinks = false;
      say(PeopleOptions.warning(links.stream().map(FindRoutes::streamOf).distinct().toList()));
    }
    return pass;
  }

  private void progress(SearchPass pass) {
    progress(pass.describe());
  }

  private void writeAll(List<String> ids, @Nullable List<Selection.Person> askedFor, Path folder)
      throws IOException {
    ExportFolder.Index index =
        new ExportFolder(folder, ids, this::begin, this::progress, this::say, SAVE_EVERY)
            .export(ref, askedFor);
    long events = index.people().stream().mapToLong(ExportFolder.Person::events).sum();
    long unseen = index.people().stream().filter(person -> person.events() == 0).count();
    print(
        index,
        () ->
            "Wrote %,d events into the files of %,d %s, of %s %,d have none. %s lists them.\n"
                    .formatted(
                        events,
                        ids.size(),
                        askedFor == null ? "people" : "ids",
                        askedFor == null ? "whom" : "which",
                        unseen,
                        folder.resolve(ExportFolder.INDEX))
                + index.notSearched().describe(ids));
  }

  private void printOne(String id) throws IOException {
    var events = new ArrayList<Exported>();
    SearchPass pass;
    SearchPass.Overtaken overtaken;
    do {
      events.clear();
      pass = begin(List.of(id));
      pass.run(collecting(pass, events));
      overtaken = pass.overtaken();
    } while (overtaken.everything() || !overtaken.people().isEmpty());
    events.sort(
        Comparator.comparing(Exported::stream)
            .thenComparingInt(Exported::partition)
            .thenComparingLong(Exported::offset));
    Gaps gaps = pass.progress().gaps();
    var export =
        new Export(
            id,
            events,
            gaps.unsearchable(),
            gaps.unattributed(),
            gaps.lost(),
            gaps.otherForms().isEmpty() ? null : gaps.otherForms(),
            gaps.formsUnknown() ? true : null);
    print(export, () -> describe(id, events) + gaps.describe(List.of(id)));
  }

  private SearchPass.Sink collecting(SearchPass pass, List<Exported> events) {
    return new SearchPass.Sink() {
      @Override
      public void add(Place place, Found answer) {
        events.addAll(answer.events());
      }

      @Override
      public void settled() {
        progress(pass);
      }
    };
  }

  private static String describe(String id, List<Exported> events) {
    var text = new StringBuilder();
    events.forEach(event -> text.append(describe(event)));
    return text.append("%,d events name %s.\n".formatted(events.size(), id)).toString();
  }

  /** An event as an operator reads it. */
  public static String describe(Exported e) {
    var text = new StringBuilder();
    text.append(
        "%s  %s-%d@%d  %s\n"
            .formatted(e.time(), e.stream(), e.partition(), e.offset(), e.entityType()));
    text.append("  key: ").append(e.key()).append("\n  value: ").append(e.value()).append('\n');
    e.headers()
        .forEach(
            header -> text.append("  header %s: %s\n".formatted(header.name(), header.value())));
    if (e.withheld() != null) {
      text.append("  other people's, or erased: ").append(e.withheld()).append('\n');
    }
    if (e.lost() != null) {
      text.append("  lost with their key, and not erased: ").append(e.lost()).append('\n');
    }
    return text.toString();
  }
}
