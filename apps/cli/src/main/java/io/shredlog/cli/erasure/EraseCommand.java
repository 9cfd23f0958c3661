package io.shredlog.cli.erasure;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Confirmation;
import io.shredlog.cli.Waiting;
import io.shredlog.cli.links.PeopleOptions;
import io.shredlog.cli.links.Selection;
import io.shredlog.cli.search.SearchPass;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.DeclaredLinks;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ErasureRoutes.Accepted;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.erasureapi.ErasureRoutes.Preview;
import io.shredlog.erasureapi.ErasureRoutes.Reached;
import io.shredlog.erasureapi.Kept;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.keeper.ErasureState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "erase",
    description = "Erase people, for ever. Exits with 0 only once they reach the state asked for.")
final class EraseCommand extends ClusterCommand {
  private static final long WAIT_MILLIS = 1000;
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A node looks one batch up, on one thread, while it searches for another's forms. */
  private static final int PREVIEWS_AT_ONCE = 2;

  private static final Preview NOBODY =
      new Preview(0, 0, 0, 0, 0, false, List.of(), List.of(), false, null, null);
  private static final String NO_SEARCH =
      "A key shard is not answering, so the ids' other forms can't be looked for. To go on without them, add --other-forms skip.";

  /** What the ids were before, and where they are now. */
  record Result(
      ErasureState state,
      long position,
      int accepted,
      int held,
      int known,
      int neverSeen,
      int alreadyErased,
      List<String> waitingFor,
      List<String> readableIn,
      List<String> neverSeenIds,
      @Nullable String purpose,
      @Nullable List<Kept> kept,
      @Nullable Integer skippedInDoubt,
      @Nullable List<String> leftActive,
      @Nullable List<String> leftHeld) {}

  enum OtherForms {
    INCLUDE,
    SKIP
  }

  static final class Goal implements ITypeConverter<ErasureState> {
    @Override
    public ErasureState convert(String word) {
      return Stream.of(ErasureState.values())
          .filter(state -> state.reached(ErasureState.ACCEPTED) && state.word().equals(word))
          .findAny()
          .orElseThrow(
              () ->
                  Refusal.invalid("--until is accepted, key-destroyed, erased-in-part or erased."));
    }
  }

  @Mixin private IdOptions people = new IdOptions();
  @Mixin private PeopleOptions found = new PeopleOptions();
  @Mixin private PurposeOptions purposes = new PurposeOptions();
  @Mixin Confirmation confirmation = new Confirmation();

  @Option(
      names = "--until",
      paramLabel = "STATE",
      converter = Goal.class,
      description = "Wait for accepted, key-destroyed, erased-in-part or erased (the default).")
  private ErasureState until = ErasureState.ERASED;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Stop waiting then. An accepted erasure still finishes.")
  private @Nullable Duration timeout;

  @Option(
      names = "--ref",
      paramLabel = "TICKET",
      description = "Your reference, for the receipt. It is kept for ever, so not a name.")
  private @Nullable String ref;

  @Option(names = "--dry-run", description = "Show the counts, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--other-forms",
      paramLabel = "include|skip",
      description =
          "Whether to erase, too, the other forms that an id is known in, such as AB12 for ab12 or ABCD for 0x41424344.")
  private @Nullable OtherForms otherForms;

  @Option(names = "--exact-case", description = "The same as --other-forms skip.")
  private boolean exactCase;

  @Option(
      names = "--links",
      paramLabel = "skip",
      description = "Erase only the ids given, though a policy links people to other ids.")
  private ErasureRoutes.@Nullable Links links;

  private @Nullable WholePeople whole;
  private long startedAtNanos;
  private long toldAtNanos;
  private String toldReason = "";

  @Override
  protected void run() throws IOException {
    if (found.givenInPlaceOf(people.anyGiven())) {
      eraseWholePeople();
    } else {
      erase(people.read(this::say, this::client));
    }
  }

  private void eraseWholePeople() throws IOException {
    if (links != null) {
      throw Refusal.invalid("--people follows links, so it can't go with --links.");
    } else if (otherForms == OtherForms.INCLUDE) {
      throw Refusal.invalid(
          "With --people, another form is erased only by its verdict, so leave out --other-forms include.");
    }
    links = ErasureRoutes.Links.LISTED;
    SearchPass.Cluster cluster = client()::callPatiently;
    var chosen = new WholePeople(() -> found.upToDate(cluster, ref, this::progress), cluster);
    whole = chosen;
    say(PeopleOptions.describe(chosen.chosen()));
    try {
      if (chosen.ids().isEmpty()) {
        reportNobody();
      } else {
        erase(chosen.ids());
      }
    } catch (Refusal refusal) {
      throw dryRun ? refusal : chosen.namingTheHeld(refusal);
    }
    if (!dryRun) {
      chosen.requireNoneHeld();
    }
  }

  private void erase(List<String> given) throws IOException {
    List<String> ids = given;
    startedAtNanos = System.nanoTime();
    purposes.check(() -> inTime(PurposeHandler.LIST, Nothing.NOTHING, "Nobody was erased."));
    Preview preview = wholePreview(ids);
    List<OtherCase> others = preview.otherCase();
    if (otherForms == OtherForms.INCLUDE && !others.isEmpty()) {
      others.forEach(
          other -> say("Including '%s' for '%s'.".formatted(other.knownAs(), other.id())));
      for (OtherCase other : others) {
        other.requireHeldAlike(ids);
      }
      ids =
          Stream.concat(ids.stream(), others.stream().map(OtherCase::knownAs)).distinct().toList();
      preview = wholePreview(ids);
    }
    if (whole != null && preview.neverSeen() > 0) {
      // A linked id need have no events of its own.
      UnseenIds.name(
          whole.askedFor(), preview.historyUnsealed(), client()::callPatiently, this::say);
    }
    String counts = describe(preview) + purposes.wouldKeep(preview);
    if (dryRun) {
      print(preview, () -> counts);
      refuseUnsettled(preview, others);
      return;
    }
    say(counts);
    refuseUnsettled(preview, others);
    long askedAtNanos = System.nanoTime();
    confirmation.require(
        "Erasing " + purposes.what(count(ids.size(), whole)) + " can't be undone.");
    if (whole != null) {
      whole.lookAgain(this::say);
    }
    startedAtNanos += System.nanoTime() - askedAtNanos;

    var requests = new ArrayList<List<String>>();
    var answers = new ArrayList<Accepted>();
    Consumer<List<String>> send =
        some -> {
          requests.addAll(IdOptions.requests(some));
          IdOptions.requests(some).forEach(request -> answers.add(submit(request)));
        };
    if (whole == null) {
      send.accept(ids);
    } else {
      ids = whole.sendInParts(send, this::say);
    }
    if (ids.isEmpty()) {
      reportNobody();
      return;
    }
    List<List<String>> batches = IdOptions.batches(ids);
    Accepted accepted = sum(answers);
    // A hold may last for months, so it is waited for only within a time limit.
    if (accepted.held() > 0 && timeout != null && releasedInTime(batches)) {
      accepted = sum(requests.stream().map(this::submit).toList());
    }
    Reached reached = await(accepted);
    // A position may stand for others too, and not for an earlier batch.
    if (reached.state() == ErasureState.ERASED_IN_PART
        || (reached.state() == ErasureState.ERASED
            && purposes.purpose == null
            && (requests.size() > 1 || accepted.kept() != null))) {
      accepted = accepted.keeping(stillKept(batches));
      reached =
          new Reached(
              accepted.kept() == null ? ErasureState.ERASED : ErasureState.ERASED_IN_PART,
              List.of(),
              List.of());
    }
    report(preview, accepted, reached);
    if (preview.historyUnsealed() && until.reached(ErasureState.ERASED_IN_PART)) {
      requireNoLateForms(ids);
    }
  }

  /** Other forms can't be ruled out while a key shard is away, so it waits for them all. */
  private Preview wholePreview(List<String> ids) {
    List<List<String>> batches = IdOptions.batches(ids);
    while (true) {
      Preview preview = preview(batches, "Nobody was erased.");
      if (!preview.keysUnknown() || dryRun || skipsForms()) {
        return preview;
      }
      if (nanosLeft() < 2 * TimeUnit.MILLISECONDS.toNanos(WAIT_MILLIS)) {
        throw Refusal.timedOut(NO_SEARCH + " Nobody was erased.");
      }
      tellWhy(NO_SEARCH + " Waiting.");
      Waiting.pause(Duration.ofMillis(WAIT_MILLIS));
    }
  }

  /** By now the ids in the history that was waited for have keys. */
  private void requireNoLateForms(List<String> ids) {
    if (!people.passedOver().isEmpty()
        && preview(IdOptions.batches(people.passedOver()), "The trimmed ids are erased.").known()
            > 0) {
      throw Refusal.conflict(
          "The file's ids are erased without their padding, but the history has them with it. Run the command again with --as-written.");
    }
    if (skipsForms()) {
      return;
    }
    Preview now = preview(IdOptions.batches(ids), "The ids as given are erased.");
    if (now.keysUnknown() || !now.otherCase().isEmpty()) {
      throw Refusal.conflict(ErasureRoutes.LATE_FORMS + " Run the command again.");
    }
  }

  private @Nullable List<Kept> stillKept(List<List<String>> batches) {
    return Kept.latest(
        batches.stream()
            .map(
                batch ->
                    inTime(
                        ErasureRoutes.SHOW,
                        new ErasureRoutes.Ids(batch),
                        "The request is accepted."))
            .flatMap(shown -> shown.people().stream())
            .map(ErasureRoutes.Person::kept)
            .filter(Objects::nonNull)
            .distinct()
            .flatMap(List::stream));
  }

  /** A date may be years away, so it is never waited for. */
  private boolean isOutOfReach(Accepted accepted) {
    return accepted.kept() != null && until == ErasureState.ERASED;
  }

  private boolean skipsForms() {
    return exactCase || otherForms == OtherForms.SKIP;
  }

  private boolean releasedInTime(List<List<String>> batches) {
    int held =
        Waiting.poll(
            () -> {
              tellWhy("Waiting for a legal hold to be released.");
              return preview(batches, "The request is kept.").held();
            },
            left -> left == 0 || nanosLeft() < TimeUnit.SECONDS.toNanos(1));
    return held == 0;
  }

  private Preview preview(List<List<String>> batches, String otherwise) {
    Preview sum = NOBODY;
    Set<String> listed = batches.stream().flatMap(List::stream).collect(Collectors.toSet());
    Set<String> reviewed = whole == null ? Set.of() : whole.chosen().settled();
    int done = 0;
    Iterator<Preview> answers =
        batches.stream()
            .gather(
                Gatherers.mapConcurrent(
                    PREVIEWS_AT_ONCE,
                    batch ->
                        inTime(ErasureRoutes.DRY_RUN, new ErasureRoutes.Ids(batch), otherwise)))
            .iterator();
    for (List<String> batch : batches) {
      if (done > 0
          && System.nanoTime() - (toldReason.isEmpty() ? startedAtNanos : toldAtNanos)
              > PROGRESS_NANOS) {
        tellWhy("%,d of %,d ids are looked up.".formatted(done, listed.size()));
      }
      done += batch.size();
      Preview one = answers.next();
      sum =
          new Preview(
              sum.known() + one.known(),
              sum.neverSeen() + one.neverSeen(),
              sum.held() + one.held(),
              sum.alreadyErased() + one.alreadyErased(),
              sum.beingErased() + one.beingErased(),
              sum.historyUnsealed() || one.historyUnsealed(),
              Stream.concat(
                      sum.otherCase().stream(),
                      one.otherCase().stream()
                          .filter(form -> !listed.contains(form.knownAs()))
                          .filter(form -> !reviewed.contains(form.knownAs())))
                  .toList(),
              Stream.concat(sum.neverSeenIds().stream(), one.neverSeenIds().stream())
                  .limit(ErasureRoutes.MOST_NAMED)
                  .toList(),
              sum.keysUnknown() || one.keysUnknown(),
              one.keeps(),
              one.linksDeclaredIn());
    }
    return sum;
  }

  private void refuseUnsettled(Preview preview, List<OtherCase> others) {
    if (links == null && preview.linksDeclaredIn() != null) {
      throw DeclaredLinks.unsettled(preview.linksDeclaredIn());
    }
    if (!exactCase && otherForms == null && !others.isEmpty()) {
      others.forEach(id -> say("'%s' has another form, '%s'.".formatted(id.id(), id.knownAs())));
      throw Refusal.invalid(
          "Each form may be the same person or someone else, so nobody was erased. "
              + (whole == null
                  ? "Correct the list, or add --other-forms include or --other-forms skip."
                  : "Search for those people in a list of their own, or add --other-forms skip."));
    }
  }

  private Accepted submit(List<String> ids) {
    return inTime(
        ErasureRoutes.ERASE,
        purposes.request(ids, ref, links),
        "The request may or may not have been accepted: run it again.");
  }

  private static Accepted sum(List<Accepted> answers) {
    var sum = Accepted.of(ErasureState.ERASED, 0, 0, 0, List.of(), List.of());
    for (Accepted one : answers) {
      sum =
          Accepted.of(
                  one.state().reached(ErasureState.ERASED_IN_PART)
                      ? sum.state()
                      : ErasureState.ACCEPTED,
                  Math.max(sum.position(), one.position()),
                  sum.accepted() + one.accepted(),
                  sum.held() + one.held(),
                  List.of(),
                  one.readableIn())
              .keeping(
                  Kept.latest(
                      Stream.of(sum, one)
                          .flatMap(part -> Stream.ofNullable(part.kept()))
                          .flatMap(List::stream)));
    }
    return sum;
  }

  private Reached await(Accepted accepted) {
    var reached = new Reached(accepted.state(), List.of(), accepted.readableIn());
    ErasureState goal = until == ErasureState.ERASED ? ErasureState.ERASED_IN_PART : until;
    while (accepted.position() > 0
        && !isOutOfReach(accepted)
        && !reached.state().reached(goal)
        && nanosLeft() > 0) {
      try {
        long millis = reached.waitingFor().isEmpty() ? 0 : WAIT_MILLIS;
        reached =
            inTime(
                ErasureRoutes.WAIT, new ErasureRoutes.Wait(accepted.position(), until, millis), "");
        if (!reached.state().reached(goal)) {
          tellWhy(
              reached.state().word()
                  + ", and waiting for: "
                  + String.join("; ", reached.waitingFor()));
        }
      } catch (Refusal refusal) {
        if (!refusal.retriable()) {
          throw refusal;
        }
        // A wait that our own time limit cut short says nothing about the registry.
        if (nanosLeft() > 0) {
          tellWhy(refusal.getMessage());
        }
      }
    }
    return reached;
  }

  private void reportNobody() {
    var result = result(ErasureState.NONE, 0, 0, 0, NOBODY, List.of(), List.of(), null);
    print(result, () -> "Nobody is to be erased.");
  }

  private Result result(
      ErasureState state,
      long position,
      int accepted,
      int held,
      Preview before,
      List<String> waitingFor,
      List<String> readableIn,
      @Nullable List<Kept> kept) {
    Selection chosen = whole == null ? null : whole.chosen();
    return new Result(
        state,
        position,
        accepted,
        held,
        before.known(),
        before.neverSeen(),
        before.alreadyErased(),
        waitingFor,
        readableIn,
        before.neverSeenIds(),
        purposes.purpose,
        kept,
        chosen == null ? null : chosen.skipped(),
        chosen == null ? null : chosen.active(),
        chosen == null ? null : chosen.held());
  }

  private void report(Preview before, Accepted accepted, Reached reached) {
    var waitingFor = new ArrayList<>(reached.waitingFor());
    if (accepted.held() > 0) {
      waitingFor.addFirst("a legal hold");
    }
    var result =
        result(
            accepted.held() > 0 ? ErasureState.HELD : reached.state(),
            accepted.position(),
            accepted.accepted(),
            accepted.held(),
            before,
            waitingFor,
            reached.readableIn(),
            accepted.kept());
    print(
        result,
        () ->
            accepted.accepted() == 0
                ? "Held: " + count(accepted.held()) + "."
                : reached.state().word()
                    + ": "
                    + purposes.what(count(accepted.accepted(), whole))
                    + "."
                    + Stream.ofNullable(accepted.kept())
                        .flatMap(List::stream)
                        .map(kept -> "\nKept: " + kept.words() + ".")
                        .collect(Collectors.joining()));
    if (!reached.readableIn().isEmpty()) {
      say(
          "Still readable in streams with no policy: %s. See `shredlog migrate run`."
              .formatted(String.join(", ", reached.readableIn())));
    }
    if (before.neverSeen() > 0 && whole == null) {
      String nobody = UnseenIds.nobody(before.historyUnsealed());
      say(UnseenIds.describe(before.neverSeen(), before.neverSeenIds(), nobody));
    }
    if (before.historyUnsealed()
        && !reached.state().reached(ErasureState.ERASED_IN_PART)
        && !skipsForms()) {
      say(
          "Unsealed history has not been searched for other forms of the ids. Run this again, and let it wait for erased.");
    }
    if (accepted.held() > 0) {
      throw Refusal.conflict(
          "A legal hold covers %s. The request is kept, and runs on `shredlog hold release`."
              .formatted(count(accepted.held())));
    }
    if (isOutOfReach(accepted)) {
      throw Refusal.conflict(
          "The request is accepted, but some values are kept, so it is not erased. They go by themselves on their date. To wait for the rest, add --until erased-in-part.");
    }
    if (!reached.state().reached(until)) {
      throw Refusal.timedOut(
          "Not %s in time. It goes on by itself, and is waiting for: %s. See `shredlog erasure show ID`."
              .formatted(
                  until.word(),
                  waitingFor.isEmpty() ? "the keepers" : String.join("; ", waitingFor)));
    }
  }

  private <Q, R> R inTime(Route<Q, R> route, Q request, String otherwise) {
    try {
      return CompletableFuture.supplyAsync(
              () -> client().callPatiently(route, request, this::tellWhy),
              Thread::startVirtualThread)
          .orTimeout(nanosLeft(), TimeUnit.NANOSECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw Refusal.timedOut(
            "The key registry did not answer in time. "
                + otherwise
                + " See `shredlog cluster status`.");
      }
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
  }

  // A wait can last hours, so its reason is repeated only now and then.
  private synchronized void tellWhy(String reason) {
    long now = System.nanoTime();
    if (now - startedAtNanos > QUIET_NANOS
        && (!reason.equals(toldReason) || now - toldAtNanos > REPEAT_NANOS)) {
      toldReason = reason;
      toldAtNanos = now;
      say(reason);
    }
  }

  private long nanosLeft() {
    return (timeout == null ? Long.MAX_VALUE : timeout.toNanos())
        - (System.nanoTime() - startedAtNanos);
  }

  private static String describe(Preview preview) {
    return "%,d known, %,d never seen%s, %,d held, %,d already erased%s.%s"
        .formatted(
            preview.known(),
            preview.neverSeen(),
            preview.historyUnsealed() && preview.neverSeen() > 0
                ? " (or not yet: some history is unsealed)"
                : "",
            preview.held(),
            preview.alreadyErased(),
            preview.beingErased() == 0
                ? ""
                : ", %,d asked for and unfinished".formatted(preview.beingErased()),
            preview.keysUnknown()
                ? " A key shard is not answering, so misspelt ids and other forms go unnoticed."
                : "");
  }

  private static String count(int ids, @Nullable WholePeople of) {
    return of == null
        ? count(ids)
        : "%,d ids of %s".formatted(ids, count(of.chosen().people().size()));
  }

  static String count(long people) {
    return people == 1 ? "1 person" : "%,d people".formatted(people);
  }
}
