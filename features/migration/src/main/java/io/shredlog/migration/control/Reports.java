package io.shredlog.migration.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Sha256;
import io.shredlog.env.Words;
import io.shredlog.migration.api.MigrationReport;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.TypeTally;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.PartitionProgress;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/** Sets a survey out as evidence. */
final class Reports {
  private Reports() {}

  static MigrationReport of(MigrationState survey) {
    var policy =
        Objects.requireNonNull(OrderedPolicy.inForce(survey.rows(), survey.stream()))
            .migratedWith();
    return new MigrationReport(
        survey.status(),
        policy.version(),
        Sha256.hex(policy.text().getBytes(UTF_8)),
        checked(survey.gather(PartitionProgress::historyTallies)),
        Opened.sum(survey.gather(PartitionProgress::liveTallies)),
        survey.mismatches(),
        survey.findings(),
        ConsumerInfo.of(survey.rows(), survey.stream()).stream()
            .map(
                consumer ->
                    new MigrationReport.Consumer(
                        consumer.name(),
                        Words.of(consumer.reads()),
                        consumer.moved(survey.stream())))
            .toList(),
        copies(survey),
        survey.migration().journal().stream()
            .map(
                entry ->
                    new MigrationReport.Happening(
                        Words.time(entry.epochMillis()), entry.by(), entry.what()))
            .toList());
  }

  private static List<MigrationReport.Checked> checked(List<TypeTally> tallies) {
    HexFormat hex = HexFormat.of();
    return TypeTally.sum(tallies).stream()
        .map(
            tally ->
                new MigrationReport.Checked(
                    tally.entityType(),
                    tally.oldCount(),
                    tally.newCount(),
                    hex.toHexDigits(tally.oldChecksum()),
                    hex.toHexDigits(tally.newChecksum())))
        .toList();
  }

  /** A copy that was listed when deletion began, and is listed no more, has been deleted. */
  private static List<MigrationReport.Copy> copies(MigrationState survey) {
    var copies = new TreeMap<String, MigrationReport.Copy>();
    for (PlaintextCopy copy : survey.migration().copies()) {
      copies.put(copy.id(), describe(copy, "deleted"));
    }
    for (PlaintextCopy copy : survey.rows().all(PlaintextCopy.TABLE)) {
      if (survey.stream().id().equals(copy.streamId())) {
        copies.put(copy.id(), describe(copy, copy.writtenOff() == null ? "held" : "written-off"));
      }
    }
    return List.copyOf(copies.values());
  }

  private static MigrationReport.Copy describe(PlaintextCopy copy, String state) {
    return new MigrationReport.Copy(copy.id(), copy.description(), state, copy.writtenOff());
  }
}
