package io.shredlog.cli.erasure;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Text;
import io.shredlog.cli.links.PeopleFolder;
import io.shredlog.cli.links.PeopleOptions;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureRoutes.HoldsChanged;
import io.shredlog.erasureapi.ErasureRoutes.Preview;
import io.shredlog.keeper.ErasureState;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands of legal holds. */
final class HoldCommands {
  private HoldCommands() {}

  @Command(
      name = "add",
      description =
          "Hold people. Their events outlive retention, and a request to erase them waits.")
  static final class Add extends ClusterCommand {
    @Mixin private IdOptions people = new IdOptions();
    @Mixin private PeopleOptions found = new PeopleOptions();

    @Option(
        names = "--ref",
        paramLabel = "CASE",
        description = "The matter that the hold is for. A person may be held for several.")
    private String ref = "hold";

    // Taken for the sake of scripts. A hold can be released, so this never asks.
    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() throws IOException {
      boolean isWhole = found.givenInPlaceOf(people.anyGiven());
      PeopleFolder.Hold hold = isWhole ? found.toHold(client()::callPatiently, ref) : null;
      Map<String, List<String>> byRef =
          hold != null ? hold.byRef() : Map.of(ref, people.read(this::say, this::client));
      List<String> all = byRef.values().stream().flatMap(List::stream).toList();
      if (!people.passedOver().isEmpty() && preview(all.subList(0, 1)).historyUnsealed()) {
        throw Refusal.invalid(
            "The file's ids are padded, and may be in unsealed history either way, so nobody was held. "
                + PaddedCells.CHOICE);
      }
      HoldsChanged changed =
          sum(
              byRef.entrySet().stream()
                  .flatMap(
                      some ->
                          requests(some.getValue())
                              .map(
                                  ids ->
                                      client()
                                          .callPatiently(
                                              ErasureRoutes.HOLD_ADD,
                                              new ErasureRoutes.AddHold(ids, some.getKey())))));
      print(
          changed,
          () ->
              "Held: "
                  + (isWhole
                      ? "%,d ids".formatted(changed.held())
                      : EraseCommand.count(changed.held()))
                  + ".");
      Integer inPart = changed.inPart();
      if (inPart != null) {
        say(
            "The erasure of %s was already accepted, so only the purposes that are kept are held."
                .formatted(EraseCommand.count(inPart)));
      }
      for (String stream : changed.retentionSuspended()) {
        say(
            "Stream '%s' has no policy, so nobody can tell whose its events are, and its retention waits for the release of every hold. See `shredlog migrate run %<s`."
                .formatted(stream));
      }
      if (hold != null) {
        describe(hold);
      }
      nameDoubtfulIds(all, hold != null ? hold.people() : all, isWhole);
      if (changed.erasing() > 0) {
        throw Refusal.conflict(
            "It is too late for %s, whose erasure was already accepted. See `shredlog erasure show ID`."
                .formatted(EraseCommand.count(changed.erasing())));
      }
    }

    private void describe(PeopleFolder.Hold hold) {
      hold.byRef().entrySet().stream()
          .filter(some -> !some.getKey().equals(ref))
          .forEach(
              some ->
                  say(
                      "%,d of the ids were held already, so this folder holds them under '%s', which only its own release lifts."
                          .formatted(some.getValue().size(), some.getKey())));
      if (hold.unchecked() > 0) {
        say(
            "The search is unchecked for %s, who may have ids that are not held. Run `shredlog person find` and this command again."
                .formatted(EraseCommand.count(hold.unchecked())));
      }
    }

    /** The holds are placed by now, so a search that fails doesn't fail the command. */
    private void nameDoubtfulIds(List<String> all, List<String> askedFor, boolean isWhole) {
      boolean warnsOfLinks = !isWhole;
      boolean historyUnsealed = false;
      try {
        for (List<String> ids : IdOptions.batches(all)) {
          Preview preview = preview(ids);
          if (warnsOfLinks && preview.linksDeclaredIn() != null) {
            warnsOfLinks = false;
            say(PeopleOptions.warning(preview.linksDeclaredIn()));
          }
          preview.otherCase().stream()
              .filter(form -> Boolean.TRUE.equals(form.heldApart()))
              .forEach(
                  form ->
                      say(
                          "'%s' has another form, '%s'. If that is the same person, hold it too."
                              .formatted(form.id(), form.knownAs())));
          if (preview.keysUnknown()) {
            throw Refusal.unavailable("A key shard is not answering. Run this again once it does.");
          }
          historyUnsealed |= preview.historyUnsealed();
        }
        UnseenIds.name(askedFor, historyUnsealed, client()::call, this::say);
      } catch (Refusal refusal) {
        say("The ids were not searched for other forms. " + refusal.getMessage());
      }
    }

    private Preview preview(List<String> ids) {
      return client().call(ErasureRoutes.DRY_RUN, new ErasureRoutes.Ids(ids));
    }
  }

  @Command(name = "release", description = "Release holds. Erasures that were waiting then run.")
  static final class Release extends ClusterCommand {
    @Mixin private IdOptions people = new IdOptions();
    @Mixin private PeopleOptions found = new PeopleOptions();

    @Option(names = "--ref", paramLabel = "CASE", description = "Only the holds for this matter.")
    private @Nullable String ref;

    @Mixin Confirmation confirmation = new Confirmation();

    @Override
    protected void run() throws IOException {
      boolean isWhole = found.givenInPlaceOf(people.anyGiven());
      if (isWhole && ref == null) {
        throw Refusal.invalid("Give --ref CASE, since some of those ids may be others' too.");
      }
      if (isWhole) {
        found.release(client()::call, Objects.requireNonNull(ref), this::release);
      } else {
        release(Collections.singletonMap(ref, people.read(this::say, this::client)));
      }
    }

    private void release(PeopleFolder.Release release) {
      if (release.staying() > 0) {
        say(
            "%,d ids are not released, since their person's own row says no."
                .formatted(release.staying()));
      }
      if (release.shared() > 0) {
        say(
            "%,d ids are not released, since this matter still holds someone else who claims them. Run this again after that person's release."
                .formatted(release.shared()));
      }
      release(release.byRef());
    }

    private void release(Map<? extends @Nullable String, List<String>> byRef) {
      List<ErasureRoutes.Shown> shown =
          byRef.values().stream()
              .flatMap(all -> IdOptions.batches(all).stream())
              .map(ids -> client().call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(ids)))
              .toList();
      long waiting =
          shown.stream()
              .flatMap(some -> some.people().stream())
              .filter(HoldCommands::waitsForRelease)
              .count();
      if (waiting > 0) {
        confirmation.require(
            "The erasure of "
                + EraseCommand.count(waiting)
                + " is waiting for this, and can't be undone.");
      }
      HoldsChanged changed =
          sum(
              byRef.entrySet().stream()
                  .flatMap(
                      some ->
                          requests(some.getValue())
                              .map(
                                  ids ->
                                      client()
                                          .callPatiently(
                                              ErasureRoutes.HOLD_RELEASE,
                                              new ErasureRoutes.ReleaseHold(
                                                  ids, some.getKey(), shown.getFirst().asOf())))));
      print(
          changed,
          () ->
              "%,d free, %,d being erased, %,d still held."
                  .formatted(changed.free(), changed.erasing(), changed.held()));
    }
  }

  @Command(name = "list", description = "List holds by matter. `erasure show ID` says who is held.")
  static final class ListAll extends ClusterCommand {
    @Option(names = "--ref", paramLabel = "CASE", description = "Only this matter.")
    private @Nullable String ref;

    @Override
    protected void run() {
      var rows = List.of(client().call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(ref)));
      print(
          rows,
          () ->
              Text.table(
                  List.of("REF", "PEOPLE", "ERASURES WAITING", "BY", "SINCE"),
                  rows,
                  row ->
                      List.of(
                          row.ref(),
                          row.people(),
                          row.erasuresWaiting(),
                          row.placedBy(),
                          row.since())));
    }
  }

  private static boolean waitsForRelease(ErasureRoutes.Person person) {
    var purposes = person.purposes();
    return person.state() == ErasureState.HELD
        || (purposes != null && purposes.containsValue(ErasureState.HELD))
        || (person.held() && person.kept() != null);
  }

  private static Stream<List<String>> requests(List<String> ids) {
    return ids.stream().gather(Gatherers.windowFixed(ErasureRoutes.MOST_RELEASED));
  }

  private static HoldsChanged sum(Stream<HoldsChanged> parts) {
    return parts
        .reduce(
            (a, b) ->
                new HoldsChanged(
                    a.held() + b.held(),
                    a.erasing() + b.erasing(),
                    a.free() + b.free(),
                    b.retentionSuspended(),
                    Stream.of(a, b)
                        .flatMap(one -> Stream.ofNullable(one.inPart()))
                        .reduce(Integer::sum)
                        .orElse(null)))
        .orElseGet(() -> new HoldsChanged(0, 0, 0, List.of()));
  }
}
