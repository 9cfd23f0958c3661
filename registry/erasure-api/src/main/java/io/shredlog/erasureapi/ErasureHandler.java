package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Words;
import io.shredlog.env.Workers;
import io.shredlog.erasureapi.ErasureRoutes.Accepted;
import io.shredlog.erasureapi.ErasureRoutes.HeldRequest;
import io.shredlog.erasureapi.ErasureRoutes.Preview;
import io.shredlog.erasureapi.ErasureRoutes.Reached;
import io.shredlog.erasureapi.People.Named;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Holds;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Awaited;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import io.shredlog.keeper.ledger.Standing;
import io.shredlog.keeper.ledger.Terms;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers {@code erase} and the questions about erasures. */
public final class ErasureHandler {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(20);
  private static final Duration WHILE_KEPT = Duration.ofMillis(500);
  private static final int PAGE_SIZE = 1000;

  private final NodeContext node;
  private final LedgerClient ledger;
  private final People people;
  private final PeopleCommands commands;
  private final PurposeKeys keys;
  private final FormSearch forms;
  private final Workers workers;
  private final ListJobs jobs;
  private final PersonAccounts accounts;
  private final DeclaredLinks links = new DeclaredLinks();

  public ErasureHandler(
      NodeContext node, LedgerClient ledger, People people, Notices notices, KeyInspector keys) {
    this.node = node;
    this.ledger = ledger;
    this.people = people;
    this.commands = new PeopleCommands(node, ledger, people, notices);
    this.keys = new PurposeKeys(node, ledger, keys);
    this.accounts = new PersonAccounts(node, ledger, people, this.keys);
    this.forms = new FormSearch(node, people, this.keys);
    this.jobs = new ListJobs(node.env());
    this.workers = node.env().threads().live();
  }

  public void serve() {
    node.admin().serve(ErasureRoutes.ERASE, this::erase);
    node.admin().serve(ErasureRoutes.DRY_RUN, (_, request) -> preview(request.ids()));
    node.admin().serve(ErasureRoutes.WAIT, (_, request) -> await(request));
    node.admin().serve(ErasureRoutes.SHOW, (_, request) -> accounts.show(request.ids()));
    node.admin().serve(ErasureRoutes.LIST, (_, request) -> list(request));
    var holds = new LegalHolds(node);
    node.admin()
        .serve(
            ErasureRoutes.HOLD_SHOW,
            (_, request) ->
                people
                    .name(request.ids())
                    .thenCompose(
                        named ->
                            holds
                                .latest()
                                .thenCombine(
                                    heldRequests(named),
                                    (held, asked) ->
                                        new ErasureRoutes.HoldRefs(holdsOn(named, held), asked))));
    var search = new ErasureSearch(node, ledger);
    node.admin().serve(ErasureSearch.SEARCH, (_, query) -> search.search(query));
  }

  private static List<String> holdsOn(Named named, LegalHolds.Held held) {
    return named.ids().toList().stream()
        .flatMap(id -> held.people().getOrDefault(id, List.of()).stream())
        .distinct()
        .sorted()
        .toList();
  }

  // Borrowed keepers may have an earlier release than this cluster, and then refuse the call.
  private CompletableFuture<@Nullable List<HeldRequest>> heldRequests(Named named) {
    if (named.count() > 1) {
      return CompletableFuture.completedFuture(null);
    }
    return ledger
        .call(LedgerQueries.ASKERS, new LedgerQueries.Ids(named.ids()))
        .handle(
            (reply, error) ->
                error != null
                    ? null
                    : reply.askers().stream()
                        .map(
                            asker ->
                                new HeldRequest(asker.ref(), asker.principal(), asker.purpose()))
                        .toList());
  }

  private CompletableFuture<Accepted> erase(String principal, ErasureRoutes.Erase request) {
    ErasureRoutes.checkRef(request.ref());
    ErasureState until =
        checkGoal(Objects.requireNonNullElse(request.until(), ErasureState.ACCEPTED));
    Previews previews = previews();
    if (request.links() == null && !previews.linksDeclaredIn().isEmpty()) {
      throw DeclaredLinks.unsettled(previews.linksDeclaredIn());
    }
    long deadline = node.env().clock().nanos() + LONGEST_WAIT.toNanos();
    var asker = new Holds.Asker(request.ref(), principal, AskedTerms.of(request, node));
    var terms =
        Arrays.<@Nullable Object>asList(
            asker, request.skipOtherForms(), request.includeOtherForms());
    return jobs.run(
        request.ids(),
        () -> CompletableFuture.completedFuture(terms),
        job -> {
          var choice = new FormChoice(request, previews, job);
          return choice
              .choose()
              .thenCompose(
                  chosen ->
                      commands
                          .erase(job, chosen.ids(), asker, keys)
                          .thenCompose(erased -> accepted(job, erased, until, deadline))
                          .thenCompose(accepted -> choice.finish(chosen, accepted)));
        });
  }

  private CompletableFuture<Accepted> accepted(
      ListJob job, PeopleCommands.Erased erased, ErasureState until, long deadline) {
    PeopleCommands.Done done = erased.done();
    int held = done.with(Standing.HELD).size();
    Function<Reached, Accepted> answer =
        reached ->
            Accepted.of(
                held > 0 ? ErasureState.HELD : reached.state(),
                done.awaited(),
                done.standings().length - held,
                held,
                withHolds(reached.waitingFor(), held > 0),
                reached.readableIn());
    if (done.position() == 0) {
      return CompletableFuture.completedFuture(
          answer.apply(new Reached(ErasureState.HELD, List.of(), List.of())));
    }
    var unknown =
        new Reached(
            ErasureState.ACCEPTED,
            List.of("the keepers, which are out of reach"),
            readableIn(done.position()));
    // A date may be years away, so it is not waited for.
    return await(
            done.position(),
            until == ErasureState.ERASED ? ErasureState.ERASED_IN_PART : until,
            deadline)
        .thenCompose(
            progress -> {
              Accepted accepted = answer.apply(reached(done.position(), progress));
              boolean mayKeep = progress.inPart() || done.awaited() != done.position();
              return mayKeep
                  ? keptOf(job, erased.parts()).thenApply(accepted::keeping)
                  : CompletableFuture.completedFuture(accepted);
            })
        .exceptionally(
            error -> {
              if (RefusalReason.UNFINISHED.explains(error)) {
                throw Refusal.of(error);
              }
              return answer.apply(unknown);
            });
  }

  private CompletableFuture<@Nullable List<Kept>> keptOf(ListJob job, List<Named> parts) {
    return job.forEachPart(
            ListJob.Stage.LOOKED_UP,
            parts.stream().map(Named::typed).toList(),
            part -> keptOf(parts.get(part.index())))
        .thenApply(all -> Kept.latest(all.stream().flatMap(List::stream)));
  }

  private CompletableFuture<List<Kept>> keptOf(Named named) {
    return people
        .find(named)
        .thenApplyAsync(
            found ->
                IntStream.range(0, named.count())
                    .boxed()
                    .flatMap(p -> named.kept(p, found))
                    .distinct()
                    .toList(),
            workers);
  }

  private CompletableFuture<Reached> await(ErasureRoutes.Wait request) {
    if (request.position() < 1) {
      throw Refusal.invalid("Positions start at 1. Use the one that `erase` gave.");
    }
    long limit = LONGEST_WAIT.toMillis();
    long millis = Math.clamp(Objects.requireNonNullElse(request.waitMillis(), limit), 0, limit);
    long deadline = node.env().clock().nanos() + Duration.ofMillis(millis).toNanos();
    return await(request.position(), checkGoal(request.until()), deadline)
        .thenApply(progress -> reached(request.position(), progress))
        .thenCompose(reached -> withDoubts(request.position(), reached));
  }

  /** The search for other forms needs the ids, so only the caller can have it repeated. */
  private CompletableFuture<Reached> withDoubts(long position, Reached reached) {
    if (!reached.state().reached(ErasureState.ERASED_IN_PART)) {
      return CompletableFuture.completedFuture(reached);
    }
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(position - 1, 1, false))
        .thenApply(
            reply ->
                reply.stories().getFirst().run().context().unsealedHistory()
                    ? new Reached(reached.state(), reached.waitingFor(), reached.readableIn(), true)
                    : reached);
  }

  private CompletableFuture<Progress> await(long position, ErasureState until, long deadline) {
    var awaited = new Awaited(position, until);
    return ledger
        .call(LedgerQueries.PROGRESS, awaited)
        .thenCompose(
            progress -> {
              if (position > progress.end()) {
                throw Refusal.notFound("The ledger has no tombstone at position " + position + ".");
              }
              ErasureState state = progress.stateOfAwaited(position);
              if (state.reached(until) || node.env().clock().nanos() - deadline >= 0) {
                return CompletableFuture.completedFuture(progress);
              }
              return (state == ErasureState.ERASED_IN_PART
                      ? node.env().threads().sharedLoop().sleep(WHILE_KEPT)
                      : Futures.done())
                  .thenCompose(_ -> await(position, until, deadline));
            });
  }

  private Reached reached(long position, Progress progress) {
    return new Reached(
        progress.stateOfAwaited(position),
        waitingFor(position, progress),
        position <= progress.erased() ? List.of() : readableIn(position));
  }

  private CompletableFuture<Preview> preview(List<String> ids) {
    return accounts
        .inBrief(ids.stream().distinct().toList())
        .thenCompose(shown -> previews().of(shown.people()));
  }

  private Previews previews() {
    return new Previews(node, forms, keys, links.streamsIn(node.metadata().image()));
  }

  private CompletableFuture<ErasureRoutes.Listed> list(ErasureRoutes.Page page) {
    long after = Objects.requireNonNullElse(page.after(), 0L);
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(after, PAGE_SIZE, false))
        .thenCombine(
            new References(ledger).onFirstPage(page.ref(), after),
            (reply, reference) ->
                new ErasureRoutes.Listed(
                    Stream.concat(
                            reference.repeats().stream().map(Erasures.Repeated::story),
                            reply.stories().stream())
                        .filter(
                            story ->
                                story.run().termsInForce().isRequest()
                                    || (page.ref() == null && isWaitingRepeat(story)))
                        .filter(story -> page.ref() == null || page.ref().equals(story.run().ref()))
                        .map(ErasureHandler::requestOf)
                        .toList(),
                    reply.next()));
  }

  /** One that has finished is found by its reference, with its people's own positions. */
  private static boolean isWaitingRepeat(Erasures.Story story) {
    return story.run().termsInForce().kind() == Terms.Kind.REPEAT && story.erased() == null;
  }

  static ErasureRoutes.Request requestOf(Erasures.Story story) {
    Erasures.Run run = story.run();
    Erasures.Mark destroyed = story.keyDestroyed();
    Erasures.Mark erased = story.finished();
    return new ErasureRoutes.Request(
        run.after() + 1,
        run.through(),
        run.people(),
        story.state(),
        run.ref(),
        run.principal(),
        Words.time(run.atMillis()),
        destroyed == null ? null : Words.time(destroyed.atMillis()),
        erased == null ? null : Words.time(erased.atMillis()),
        run.termsInForce().purpose(),
        Kept.listOf(story.sequels(), false));
  }

  private List<String> waitingFor(long position, Progress progress) {
    return Copies.waitingFor(node.metadata().image(), progress, position);
  }

  private List<String> readableIn(long position) {
    return Copies.streamsWithNoPolicy(node.metadata().image(), position);
  }

  static List<String> withHolds(List<String> reasons, boolean held) {
    return held ? Stream.concat(Stream.of("a legal hold"), reasons.stream()).toList() : reasons;
  }

  private static ErasureState checkGoal(ErasureState until) {
    if (!until.reached(ErasureState.ACCEPTED)) {
      throw Refusal.invalid("`until` is accepted, key-destroyed, erased-in-part or erased.");
    }
    return until;
  }
}
