package io.shredlog.erasureapi;

import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.env.Futures;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.env.Words;
import io.shredlog.erasureapi.ErasureRoutes.HoldRow;
import io.shredlog.erasureapi.ErasureRoutes.HoldsChanged;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.HoldSummary.Matter;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Standing;
import io.shredlog.sealing.Policy;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the {@code hold} commands. */
public final class HoldHandler {
  private final NodeContext node;
  private final LedgerClient ledger;
  private final People people;
  private final PeopleCommands commands;
  private final DeferredReleases deferred;
  private final ListJobs jobs;

  public HoldHandler(NodeContext node, LedgerClient ledger, People people, Notices notices) {
    this.node = node;
    this.ledger = ledger;
    this.people = people;
    this.jobs = new ListJobs(node.env());
    this.commands = new PeopleCommands(node, ledger, people, notices);
    this.deferred = new DeferredReleases(node.env(), ledger, people, commands);
  }

  public void serve(AdminApi admin) {
    admin.serve(ErasureRoutes.HOLD_ADD, this::add);
    admin.serve(ErasureRoutes.HOLD_RELEASE, (_, request) -> release(request));
    admin.serve(ErasureRoutes.HOLD_LIST, (_, filter) -> list(filter.ref()));
  }

  private CompletableFuture<HoldsChanged> add(String principal, ErasureRoutes.AddHold request) {
    ErasureRoutes.checkRef(request.ref());
    OtherForms.requireTextForms(request.ids());
    return jobs.run(
            request.ids(),
            () -> releases().thenApply(releases -> List.of(principal, request.ref(), releases)),
            job -> commands.hold(job, request.ids(), request.ref(), principal))
        .thenCompose(
            done ->
                Futures.afterCommit(RequestScope.regardless(this::bringIntoForce))
                    .thenApply(_ -> placed(done)));
  }

  /** Changes with every release, which may have undone a part that a job has placed. */
  private CompletableFuture<Object> releases() {
    return ledger
        .call(LedgerQueries.RELEASES, Nothing.NOTHING)
        .<Object>thenApply(count -> count)
        .exceptionally(_ -> new Object());
  }

  /** A deletion may be under way, or a partition about to expire events, by older holds. */
  private CompletableFuture<Void> bringIntoForce() {
    return node.metadata()
        .update(new HoldStamp(node.env().entropy().hex(16))::put)
        .thenCompose(
            _ ->
                streams().anyMatch(stream -> stream.expires() && stream.mayHoldPersonalData())
                    ? node.env().threads().sharedLoop().sleep(LegalHolds.GOOD_FOR.plusMillis(500))
                    : Futures.done());
  }

  /** Someone who was erased in another spelling is too late only where case is ignored. */
  private HoldsChanged placed(PeopleCommands.Done done) {
    boolean inAnyCase = !done.with(Standing.ERASING_IN_ANY_CASE).isEmpty() && anyIgnoresCase();
    int tooLate =
        done.with(Standing.ERASING | (inAnyCase ? Standing.ERASING_IN_ANY_CASE : 0)).size();
    List<String> suspended =
        streams()
            .filter(
                stream ->
                    stream.expires() && stream.mayHoldPersonalData() && stream.policy() == null)
            .map(StreamInfo::name)
            .toList();
    int inPart = done.with(Standing.HELD_IN_PART).size();
    return new HoldsChanged(
        done.standings().length - tooLate, tooLate, 0, suspended, inPart == 0 ? null : inPart);
  }

  private boolean anyIgnoresCase() {
    return streams()
        .flatMap(stream -> Stream.ofNullable(stream.policy()))
        .distinct()
        .anyMatch(policy -> Policy.parse(policy).ignoresCase());
  }

  private CompletableFuture<HoldsChanged> release(ErasureRoutes.ReleaseHold request) {
    if (request.ids().size() > ErasureRoutes.MOST_RELEASED) {
      throw Refusal.invalid(
          "Release " + ErasureRoutes.MOST_RELEASED + " people at most in one request.");
    }
    return people
        .name(request.ids())
        .thenCompose(named -> commands.release(named, request.ref(), request.asOf()))
        .thenCompose(
            done ->
                Futures.afterCommit(
                        RequestScope.regardless(
                            () -> deferred.keep(request.ids(), request.ref(), done)))
                    .thenApply(_ -> released(done)));
  }

  private static HoldsChanged released(PeopleCommands.Done done) {
    int held = done.with(Standing.HELD).size();
    int heldOrErasing = done.with(Standing.HELD | Standing.ERASING).size();
    return new HoldsChanged(
        held, heldOrErasing - held, done.standings().length - heldOrErasing, List.of());
  }

  private Stream<StreamInfo> streams() {
    return node.metadata().image().all(StreamInfo.TABLE).stream();
  }

  private CompletableFuture<HoldRow[]> list(@Nullable String ref) {
    return LegalHolds.summary(ledger)
        .thenApply(
            holds ->
                holds.matters().stream()
                    .filter(matter -> ref == null || ref.equals(matter.ref()))
                    .sorted(Comparator.comparing(Matter::ref))
                    .map(HoldHandler::rowOf)
                    .toArray(HoldRow[]::new));
  }

  private static HoldRow rowOf(Matter matter) {
    return new HoldRow(
        matter.ref(),
        matter.held().people(),
        matter.waiting().people(),
        matter.principal(),
        Words.time(matter.sinceMillis()));
  }
}
