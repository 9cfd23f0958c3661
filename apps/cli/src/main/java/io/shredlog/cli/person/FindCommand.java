package io.shredlog.cli.person;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.erasure.IdOptions;
import io.shredlog.cli.erasure.UnseenIds;
import io.shredlog.cli.links.LockedFolder;
import io.shredlog.cli.links.PeopleFolder.Summary;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "find",
    description = {
      "Find people's other ids, by the links that policies declare. It changes nothing.",
      "Review DIR/people.csv, and give --people DIR to erase, hold add or person export.",
      "Running it again goes on from where it stopped, and keeps your verdicts."
    })
final class FindCommand extends ClusterCommand {
  @Mixin IdOptions people = new IdOptions();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, for people.csv and the search's own files.")
  Path out = Path.of("");

  @Option(
      names = "--ref",
      paramLabel = "TICKET",
      description = "A ticket's number, for the audit trail. It is kept for ever.")
  @Nullable String ref;

  @Option(
      names = "--unless-seen-since",
      paramLabel = "DATE",
      description =
          "Leave out whoever has an event, under any id, from this day (UTC) or this time in ISO 8601.")
  @Nullable String unlessSeenSince;

  @Option(
      names = "--max-rate",
      paramLabel = "N",
      description = "Read at most this many events a second, over all streams.")
  @Nullable Long maxRate;

  @Override
  protected void run() throws IOException {
    if (maxRate != null && maxRate < 1) {
      throw Refusal.invalid("--max-rate must be 1 or more. Leave it out for no limit.");
    }
    Long since = unlessSeenSince == null ? null : pastMillis(unlessSeenSince);
    List<String> ids = people.read(this::say, this::client);
    try (var folder = LockedFolder.openOrCreate(out)) {
      Summary found =
          folder.search(client()::callPatiently, ref, maxRate, this::progress).find(ids, since);
      print(found, () -> describe(found));
    }
  }

  private static long pastMillis(String text) {
    long millis;
    try {
      millis =
          (text.contains("T")
                  ? OffsetDateTime.parse(text).toInstant()
                  : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant())
              .toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw Refusal.invalid("Write --unless-seen-since as 2024-01-31, or as 2024-01-31T12:00:00Z.");
    }
    if (millis > System.currentTimeMillis()) {
      throw Refusal.invalid("--unless-seen-since is yet to come, so it would spare nobody.");
    }
    return millis;
  }

  private String describe(Summary found) {
    var text =
        new StringBuilder(
            "%s has %,d people, with %,d other ids and %,d in doubt.\n"
                .formatted(
                    out.resolve("people.csv"), found.people(), found.otherIds(), found.doubts()));
    if (unlessSeenSince != null) {
      text.append(
          "%,d people have been seen since %s, and are in %s instead.\n"
              .formatted(found.active(), unlessSeenSince, out.resolve("active.csv")));
    }
    if (!found.linksDeclared()) {
      text.append("No policy has also_known_as, so no links were followed.\n");
    }
    text.append(found.notSearched().describeForLinks());
    if (!found.importing().isEmpty()) {
      text.append(
          "Still being imported: %s. What may depend on the rest is unchecked.\n"
              .formatted(String.join(", ", found.importing())));
    }
    if (!found.unseen().isEmpty()) {
      text.append(UnseenIds.describe(found.unseen(), "no event")).append('\n');
    }
    if (found.doubts() > 0) {
      text.append("Give each ? in the column 'verdict' a yes or a no.\n");
    }
    return text.append("No erasure reaches this folder. Delete it once you are done.").toString();
  }
}
