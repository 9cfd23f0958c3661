package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.admin.PeoplesIds;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.marks.Readmissions;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.erasureapi.People.Named;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.Standing;
import io.shredlog.sealing.ids.PersonHasher;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers {@code person readmit}, which gives erased people another life. */
public final class ReadmitHandler {
  public static final Route<Readmit, Readmitted> READMIT =
      Route.action(
          "person/readmit",
          "Let erased people's new events have values again.",
          Grant.ERASE,
          Readmit.class,
          Readmitted.class);

  public static final Route<ErasureRoutes.Ids, Readmitted> DRY_RUN =
      Route.query(
          "person/readmit/dry-run",
          "Say what readmitting people would do.",
          Grant.ERASE,
          ErasureRoutes.Ids.class,
          Readmitted.class);

  /** The ledger applies a request in one step, which must leave a keeper time for heartbeats. */
  public static final int MOST_IDS = 5000;

  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** Longer than clients' usual time between commits. */
  private static final Duration WAIT_FOR_CONSUMERS = Duration.ofSeconds(8);

  private static final Duration POLL = Duration.ofMillis(250);

  /**
   * @param overrideConsumers whether to go on though consumers have yet to read of the erasures
   */
  public record Readmit(
      @PeoplesIds List<String> ids, String ref, @Nullable Boolean overrideConsumers) {
    public Readmit(List<String> ids, String ref) {
      this(ids, ref, null);
    }
  }

  /**
   * Each distinct id is counted once.
   *
   * @param already those who were living a later life before this request
   * @param behind in a dry run, the consumers that have yet to read the notices of their erasures
   */
  public record Readmitted(int readmitted, int already, List<String> behind) {}

  /**
   * A list that nothing refuses.
   *
   * @param erased which of its key ids are
   * @param due how many of its people have an erased id in their present life
   * @param lastErasure the position of the last such id's entry
   */
  private record Checked(Named named, BitSet erased, int due, long lastErasure) {
    Readmitted answer(List<String> behind) {
      return new Readmitted(due, named.count() - due, behind);
    }
  }

  private final NodeContext node;
  private final LedgerClient ledger;
  private final People people;
  private final Consumer<Rows> requireStamping;

  /** The last refuses while some stream would lose what the readmitted write. */
  public ReadmitHandler(NodeContext node, Consumer<Rows> requireStamping) {
    this.node = node;
    this.ledger = new LedgerClient(node);
    this.people = new People(node, ledger);
    this.requireStamping = requireStamping;
  }

  public void serve() {
    node.admin().serve(READMIT, this::readmit);
    node.admin()
        .serve(
            DRY_RUN,
            (_, request) ->
                check(request.ids())
                    .thenCompose(list -> behind(list.lastErasure).thenApply(list::answer)));
  }

  private CompletableFuture<List<String>> behind(long position) {
    return Purges.uncommitted(
            new NotedConsumers(ledger), node.streams().restoreGuard(), node.metadata()::latest)
        .thenCompose(purges -> purges.withCommits(node))
        .thenApply(
            purges ->
                purges.behind(position).stream()
                    // One that has never read the topic can't come upon an old notice soon.
                    .filter(purges::follows)
                    .toList());
  }

  private CompletableFuture<Readmitted> readmit(String principal, Readmit request) {
    ErasureRoutes.checkRef(request.ref());
    long began = node.env().clock().nanos();
    long deadline = began + PATIENCE.toNanos();
    return check(request.ids())
        .thenCompose(
            list ->
                (list.due == 0 || Boolean.TRUE.equals(request.overrideConsumers())
                        ? Futures.done()
                        : awaitConsumers(list.lastErasure, began))
                    .thenCompose(_ -> tellPolicies())
                    .thenCompose(_ -> node.time().awaitKnown())
                    .thenCompose(now -> ledger.submit(commandFor(list, now, principal)))
                    .thenApply(ReadmitHandler::positionOf)
                    .thenCompose(
                        position ->
                            Futures.afterCommit(
                                RequestScope.regardless(() -> awaitLeases(position, deadline))))
                    .thenApply(_ -> list.answer(List.of())));
  }

  /** One that read an old life's notice only afterwards would purge the new life's data too. */
  private CompletableFuture<Void> awaitConsumers(long position, long began) {
    return behind(position)
        .thenCompose(
            names -> {
              if (names.isEmpty()) {
                return Futures.done();
              } else if (node.env().clock().nanos() - began >= WAIT_FOR_CONSUMERS.toNanos()) {
                throw Refusal.conflict(
                    "Nobody was readmitted, since these consumers have yet to read of the erasure, and would then purge the new data too: %s. Try again once they have committed on %s. If they purge nothing, add --override-consumers."
                        .formatted(String.join(", ", names), Purges.TOPIC));
              }
              return node.env()
                  .threads()
                  .controlLoop()
                  .sleep(POLL)
                  .thenCompose(_ -> awaitConsumers(position, began));
            });
  }

  /** A policy is then either ordered, and known to every leader, or will allow for readmissions. */
  private CompletableFuture<Void> tellPolicies() {
    return node.metadata()
        .update(
            tx -> {
              requireStamping.accept(tx);
              Readmissions.begin(tx);
            })
        .thenCompose(_ -> node.metadata().awaitEnforced());
  }

  private CompletableFuture<Checked> check(List<String> given) {
    List<String> ids = given.stream().distinct().toList();
    if (ids.isEmpty() || given.size() > MOST_IDS) {
      throw Refusal.invalid("Give between 1 and " + MOST_IDS + " ids in one request.");
    }
    return node.metadata()
        .latest()
        .thenAccept(this::requireReady)
        .thenCompose(_ -> people.hasher())
        .thenAcceptAsync(hasher -> requireNoNamesake(hasher, given), people.workers())
        .thenCompose(_ -> people.name(ids))
        .thenCompose(
            named ->
                people
                    .find(named)
                    .thenApplyAsync(found -> check(given, named, found), people.workers()));
  }

  private void requireReady(Rows rows) {
    requireStamping.accept(rows);
  }

  private static void requireNoNamesake(PersonHasher hasher, List<String> ids) {
    for (int n = 0; n < ids.size(); n++) {
      if (!hasher.earlierIdsOfNamesake(People.parse(ids.get(n))).isEmpty()) {
        throw refusal(n, "is named like a day of the erasure topic. Give them a new id");
      }
    }
  }

  private static Checked check(List<String> given, Named named, Found found) {
    int due = 0;
    long last = 0;
    for (int person = 0; person < named.count(); person++) {
      int[] erased = named.presentFormsOf(person).filter(f -> found.positions()[f] > 0).toArray();
      String obstacle = obstacle(named, person, erased, found);
      if (obstacle != null) {
        throw refusal(given.indexOf(named.typed().get(person)), obstacle);
      }
      due += erased.length > 0 ? 1 : 0;
      last = IntStream.of(erased).mapToLong(f -> found.positions()[f]).reduce(last, Math::max);
    }
    var erasedIds = new BitSet();
    IntStream.range(0, named.ids().size())
        .filter(form -> found.positions()[form] > 0)
        .forEach(erasedIds::set);
    return new Checked(named, erasedIds, due, last);
  }

  private static @Nullable String obstacle(Named named, int person, int[] erased, Found found) {
    if (erased.length == 0) {
      if (named.state(person, found) == ErasureState.HELD) {
        return "has an erasure that waits for a legal hold. See `shredlog erasure show`";
      }
      return named.livesOf(person) > 1 ? null : "has not been erased. Check the id";
    } else if (named.held(person, found)) {
      return "is under a legal hold. Release it first";
    } else if (IntStream.of(erased)
        .anyMatch(form -> !found.stateOf(form).reached(ErasureState.ERASED_IN_PART))) {
      return "is not yet `erased`. See what that waits for with `shredlog erasure show`";
    }
    // An event may name them by any of those, and would stay under the erased one.
    boolean lacksForms =
        named.livesOf(person) == 1
            && named
                .formsOf(person)
                .anyMatch(form -> named.further().get(form) && found.positions()[form] == 0);
    return lacksForms
        ? "was not erased in every spelling. Run `shredlog erase` for them first"
        : null;
  }

  private static Refusal refusal(int index, String why) {
    return Refusal.conflict(
        "Nobody was readmitted, since id number %d %s.".formatted(index + 1, why));
  }

  /**
   * Asks only for the ids that were seen to be erased, and so for none of a life that has yet to
   * end. A copy that comes late then can't follow a later erasure.
   */
  private static Command.Readmit commandFor(Checked list, long nowMillis, String principal) {
    return new Command.Readmit(
        list.named.grouped(), list.erased.toLongArray(), nowMillis, principal);
  }

  private static long positionOf(Outcome outcome) {
    byte[] standings = Objects.requireNonNull(outcome.people());
    for (int person = 0; person < standings.length; person++) {
      if (Standing.has(standings[person], Standing.HELD)) {
        throw refusal(
            person, "is under a legal hold, in this spelling or another. Release it first");
      } else if (Standing.has(standings[person], Standing.ERASING)) {
        throw refusal(person, "was erased meanwhile. Run it again");
      }
    }
    return outcome.position();
  }

  /** An entry is key-destroyed only once every node with a lease has it. */
  private CompletableFuture<Void> awaitLeases(long position, long deadline) {
    return ledger
        .call(
            LedgerQueries.PROGRESS, new LedgerQueries.Awaited(position, ErasureState.KEY_DESTROYED))
        .thenCompose(
            progress -> {
              if (progress.keyDestroyed() >= position) {
                return Futures.done();
              } else if (node.env().clock().nanos() - deadline >= 0) {
                throw Refusal.timedOut(
                    "The readmission is committed, but not every node is known to have it, so new events may still lose their values. Run it again, and see `shredlog keeper status`.");
              }
              return awaitLeases(position, deadline);
            });
  }
}
