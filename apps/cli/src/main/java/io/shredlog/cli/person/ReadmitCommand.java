package io.shredlog.cli.person;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.erasure.IdOptions;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.IdParts;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.erasureapi.ReadmitHandler.Readmit;
import io.shredlog.erasureapi.ReadmitHandler.Readmitted;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "readmit",
    description = {
      "Let erased people come back: their new events keep their values, under a fresh key.",
      "Nothing that was erased returns. They can be held and erased again."
    })
final class ReadmitCommand extends ClusterCommand {
  @Mixin IdOptions people = new IdOptions();

  @Option(
      names = "--ref",
      required = true,
      paramLabel = "TICKET",
      description = "A ticket's number, for the audit trail. It is kept for ever.")
  String ref = "";

  @Option(names = "--dry-run", description = "Only check, and say what would happen.")
  boolean dryRun;

  @Option(
      names = "--override-consumers",
      description =
          "Go on though consumers have yet to read of the erasure, and may purge the new data too.")
  boolean overrideConsumers;

  @Mixin Confirmation confirmation = new Confirmation();

  @Override
  protected void run() throws IOException {
    List<String> ids = people.read(this::say, this::client);
    Readmitted planned = askInParts(ids, ReadmitHandler.DRY_RUN, ErasureRoutes.Ids::new);
    String warning =
        planned.behind().isEmpty()
            ? ""
            : " These consumers have yet to read of the erasure, and may then purge the new data too: %s."
                .formatted(String.join(", ", planned.behind()));
    if (dryRun) {
      print(planned, () -> describe(planned, "would be") + warning);
      return;
    }
    String overridden = overrideConsumers ? warning : "";
    if (planned.readmitted() > 0) {
      confirmation.require(
          "New events of %,d erased people will keep their values.%s"
              .formatted(planned.readmitted(), overridden));
    }
    // Even a repeat is sent, since it returns only once every node knows.
    Readmitted done =
        askInParts(
            ids,
            ReadmitHandler.READMIT,
            some -> new Readmit(some, ref, overrideConsumers ? true : null));
    var result =
        new Readmitted(
            done.readmitted(), done.already(), overrideConsumers ? planned.behind() : List.of());
    print(result, () -> describe(result, "were") + overridden);
  }

  private <Q> Readmitted askInParts(
      List<String> ids, Route<Q, Readmitted> route, Function<List<String>, Q> request) {
    var total = new Readmitted(0, 0, List.of());
    for (List<String> some : IdParts.of(ids, ReadmitHandler.MOST_IDS)) {
      int before = total.readmitted() + total.already();
      progress("%,d of %,d".formatted(before, ids.size()));
      try {
        Readmitted part = client().callPatiently(route, request.apply(some));
        total =
            new Readmitted(
                total.readmitted() + part.readmitted(),
                total.already() + part.already(),
                Stream.concat(total.behind().stream(), part.behind().stream()).distinct().toList());
      } catch (Refusal refusal) {
        if (before > 0) {
          say(
              "The first %,d ids %s. Among those after them:"
                  .formatted(before, route.changes() ? "are readmitted" : "could be readmitted"));
        }
        throw refusal;
      }
    }
    return total;
  }

  private static String describe(Readmitted result, String verb) {
    return "%,d people %s readmitted, and %,d had been already."
        .formatted(result.readmitted(), verb, result.already());
  }
}
