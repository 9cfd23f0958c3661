package io.shredlog.cli.erasure;

import io.shredlog.cluster.PurposeNames;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.keeper.ErasureState;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code erase} is told about purposes. */
final class PurposeOptions {
  @Option(
      names = "--purpose",
      paramLabel = "NAME",
      description = "Erase only the people's values for this purpose.")
  @Nullable String purpose;

  @Option(
      names = "--override-keep",
      description = "Erase that purpose though it is kept. The receipt records this.")
  private boolean overrideKeep;

  @Option(
      names = "--keep-until",
      paramLabel = "DATE",
      description = "When the kept purposes go: after this day (UTC), or at this time in ISO 8601.")
  private @Nullable String keepUntil;

  ErasureRoutes.Erase request(
      List<String> ids, @Nullable String ref, ErasureRoutes.@Nullable Links links) {
    return new ErasureRoutes.Erase(
        ids,
        ref,
        ErasureState.ACCEPTED,
        true,
        null,
        purpose,
        overrideKeep ? true : null,
        keepUntil,
        links);
  }

  /** A node of an earlier release can't list purposes, so it is never sent these options. */
  void check(Supplier<PurposeHandler.Row[]> listed) {
    if (purpose != null || keepUntil != null || overrideKeep) {
      List<String> names = Stream.of(listed.get()).map(PurposeHandler.Row::name).toList();
      if (purpose != null && !names.contains(purpose)) {
        throw PurposeNames.unset(purpose);
      }
    }
  }

  /** Such as "2 people" or "the purpose marketing of 2 people". */
  String what(String people) {
    return (purpose == null ? "" : "the purpose " + purpose + " of ") + people;
  }

  /** A line for each purpose that would stay, each after a line break. */
  String wouldKeep(ErasureRoutes.Preview preview) {
    return Stream.ofNullable(purpose == null ? preview.keeps() : null)
        .flatMap(List::stream)
        .map(
            row ->
                "\nAny values for %s are kept %s."
                    .formatted(
                        row.name(),
                        keepUntil == null ? "for " + row.keepFor() : "until " + keepUntil))
        .collect(Collectors.joining());
  }
}
