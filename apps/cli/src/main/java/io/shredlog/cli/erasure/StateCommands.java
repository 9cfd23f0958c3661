package io.shredlog.cli.erasure;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Text;
import io.shredlog.env.Words;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureRoutes.Person;
import io.shredlog.erasureapi.ErasureRoutes.Shown;
import io.shredlog.erasureapi.Kept;
import io.shredlog.keeper.ErasureState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that show how far erasures have got. */
final class StateCommands {
  private StateCommands() {}

  @Command(name = "show", description = "Show people's erasures, and what they are waiting for.")
  static final class Show extends ClusterCommand {
    record One(
        String id,
        ErasureState state,
        @Nullable Boolean hasKey,
        boolean held,
        long position,
        ErasureRoutes.@Nullable Meaning alsoMeans,
        List<String> waitingFor,
        List<Kept> kept,
        @Nullable SortedMap<String, ErasureState> purposes,
        @Nullable List<Long> pastLives,
        @Nullable List<ErasureRoutes.Life> lives) {}

    @Mixin private IdOptions people = new IdOptions();

    @Override
    protected void run() throws IOException {
      var shown = new ArrayList<Person>();
      var reasons = new LinkedHashSet<String>();
      for (List<String> batch : IdOptions.batches(people.read(this::say, this::client))) {
        Shown reply = client().call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(batch));
        shown.addAll(reply.people());
        reasons.addAll(reply.waitingFor());
      }
      List<String> waitingFor = List.copyOf(reasons);
      Person first = shown.getFirst();
      print(
          people.single()
              ? new One(
                  first.id(),
                  first.state(),
                  first.hasKey(),
                  first.held(),
                  first.position(),
                  first.alsoMeans(),
                  waitingFor,
                  Objects.requireNonNullElse(first.kept(), List.of()),
                  first.purposes(),
                  first.pastLives(),
                  first.lives())
              : new Shown(shown, waitingFor, null),
          () ->
              Text.table(
                      List.of("ID", "STATE", "HAS KEY", "HELD"),
                      shown,
                      person ->
                          List.of(
                              person.id(),
                              person.state(),
                              Objects.<Object>requireNonNullElse(person.hasKey(), "unknown"),
                              person.held()))
                  + shown.stream().map(Show::otherMeaning).collect(Collectors.joining())
                  + shown.stream().map(Show::pastLives).collect(Collectors.joining())
                  + shown.stream().flatMap(Show::purposeLines).collect(Collectors.joining())
                  + waitingFor.stream()
                      .map(reason -> "Waiting for " + reason + "\n")
                      .collect(Collectors.joining()));
    }

    private static Stream<String> purposeLines(Person person) {
      return Stream.concat(
          keptLines(person),
          Stream.ofNullable(person.purposes())
              .flatMap(all -> all.entrySet().stream())
              .map(
                  one ->
                      "The purpose %s of %s is %s.\n"
                          .formatted(one.getKey(), person.id(), one.getValue().word())));
    }

    /** Each life has its own dates. */
    private static Stream<String> keptLines(Person person) {
      List<ErasureRoutes.Life> lives = Objects.requireNonNullElse(person.lives(), List.of());
      return lives.size() <= 1
          ? keptLines(person.id(), person.kept())
          : IntStream.range(0, lives.size())
              .boxed()
              .flatMap(
                  n ->
                      keptLines(
                          "%s, from life %d".formatted(person.id(), n + 1), lives.get(n).kept()));
    }

    private static Stream<String> keptLines(String whose, @Nullable List<Kept> kept) {
      return Stream.ofNullable(kept)
          .flatMap(List::stream)
          .map(one -> "Kept of %s: %s.\n".formatted(whose, one.words()));
    }

    private static String otherSpelling(Person person) {
      List<ErasureRoutes.Life> lives = person.lives();
      return lives == null || lives.getLast().ids() == null
          ? ""
          : "It was another spelling that was readmitted, so %s is still erased in streams that match case.\n"
              .formatted(person.id());
    }

    private static String pastLives(Person person) {
      List<Long> past = person.pastLives();
      return past == null
          ? ""
          : "%s has been readmitted, and that is the state of life %d. Earlier lives were erased at the positions %s.\n"
                  .formatted(person.id(), past.size() + 1, past)
              + otherSpelling(person);
    }

    private static String otherMeaning(Person person) {
      ErasureRoutes.Meaning other = person.alsoMeans();
      return other == null
          ? ""
          : "%s also means %s, whose state is %s.\n"
              .formatted(person.id(), other.id(), Words.of(other.state()));
    }
  }

  @Command(
      name = "list",
      description = "List erasure requests. The ledger can't name their people.")
  static final class ListAll extends ClusterCommand {
    @Option(names = "--ref", paramLabel = "TICKET", description = "Only those with this reference.")
    private @Nullable String ref;

    @Option(names = "--unfinished", description = "Only those that are not erased yet.")
    private boolean unfinished;

    @Override
    protected void run() {
      var requests = new ArrayList<ErasureRoutes.Request>();
      for (Long after = 0L; after != null; ) {
        ErasureRoutes.Listed page =
            client().call(ErasureRoutes.LIST, new ErasureRoutes.Page(after, ref));
        requests.addAll(page.erasures());
        after = page.next();
        progress("%,d requests so far".formatted(requests.size()));
      }
      requests.removeIf(request -> unfinished && request.state() == ErasureState.ERASED);
      print(
          requests,
          () ->
              Text.table(
                  List.of("ACCEPTED", "PEOPLE", "STATE", "REF", "BY"),
                  requests,
                  r ->
                      Arrays.asList(
                          r.acceptedAt(), r.people(), stateOf(r), r.ref(), r.requestedBy())));
    }
  }

  private static String stateOf(ErasureRoutes.Request request) {
    return (request.purpose() == null ? "" : request.purpose() + " alone: ")
        + request.state().word();
  }
}
