package io.shredlog.keeper.leader;

import io.shredlog.cluster.Confirmations;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.ErasureTable;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Holds;
import io.shredlog.keeper.ledger.Keeps;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.LedgerQueries.Progress;
import io.shredlog.keeper.ledger.LedgerState;
import io.shredlog.keeper.ledger.LedgerState.Registry;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.keeper.ledger.Requests;
import io.shredlog.keeper.ledger.Root;
import io.shredlog.keeper.ledger.Sequels;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A leader's answers to clusters. Every method runs on the ledger's loop. */
final class LedgerRpcHandler {
  private static final Duration LONG_POLL = Duration.ofSeconds(1);
  private static final Duration DESTRUCTION_WAIT = Duration.ofSeconds(7);
  private static final Duration WAIT_FOR_HOLDERS = Duration.ofSeconds(3);

  private static final int POSITIONS_PER_FEED = 1 << 16;
  private static final int IDS_A_SLICE = 20_000;
  private static final int MOST_STORIES = 1000;

  /**
   * A page of stories ends once it has this much. Opened and indexed, ids take 20 times as much.
   */
  private static final int MOST_NOTICE_BYTES = 512 << 10;

  private static final int LARGEST_NOTE_BYTES = 1 << 20;
  private static final int LAST_EPOCH = 255;

  final KeyDestruction leadership;

  private final Term term;
  private final LedgerState state;
  private final ErasureTable erasureEntries;
  private final Holds holds;
  private final Confirmations confirmations;
  private final ListsUnderWay lists;

  LedgerRpcHandler(KeyDestruction leadership) {
    this.leadership = leadership;
    this.term = leadership.term;
    this.state = term.state();
    this.confirmations = new Confirmations(term.env().clock(), term.replica(), term.loop());
    this.erasureEntries = state.erasures().erasureEntries();
    this.holds = state.erasures().holds();
    this.lists = new ListsUnderWay(term.loop());
  }

  CompletableFuture<Identity> identity(LedgerCalls.Caller caller) {
    return confirmed(() -> admit(caller.cluster()))
        .thenCompose(
            registry ->
                leaf(LedgerState.HASH_KEY_LEAF)
                    .thenApply(
                        hashKey ->
                            new Identity(
                                registry.id(),
                                hashKey,
                                registry.shards(),
                                registry.epoch(),
                                registry.owner().equals(caller.cluster()))));
  }

  // The lease is recorded first, so that nothing passes it while leadership is being confirmed. The
  // confirmation starts after the holder asked, so any later leader starts after that too, and its
  // unknown lease outlasts this one.
  CompletableFuture<LedgerCalls.Renewed> renew(LedgerCalls.Renewal renewal) {
    admit(renewal.cluster());
    long slowest = leadership.leases.slowest();
    OptionalLong shortBy =
        leadership.leases.grant(renewal.holder(), renewal.position(), term.nanos());
    if (leadership.leases.slowest() > slowest) {
      term.changed();
    }
    return confirmed(
        () -> {
          int epoch = admit(renewal.cluster()).epoch();
          boolean leased = shortBy.isPresent() && renewal.position() <= state.end();
          boolean whole = leased && shortBy.getAsLong() == 0;
          return new LedgerCalls.Renewed(
              whole,
              state.end(),
              leadership.leases.size(),
              epoch,
              state.hasExtents(),
              leased && !whole ? shortBy.getAsLong() : null);
        });
  }

  CompletableFuture<ErasureEntries> erasureEntries(LedgerCalls.Range range) {
    return term.await(() -> !range.await() || state.end() > range.after(), LONG_POLL)
        .thenApply(
            _ ->
                erasureEntries.range(
                    range.after(), range.through(), LedgerCalls.ERASURE_ENTRIES_A_REPLY));
  }

  CompletableFuture<ErasureEntries> feed(LedgerCalls.ShardState request) {
    Registry registry = admit(request.cluster());
    int shard = request.shard();
    requireShard(registry, shard);
    boolean owner = registry.owner().equals(request.cluster());
    if (owner && request.report() != null) {
      leadership.punctures.add(shard, request.report());
      term.changed();
    }
    long after =
        owner
            ? Math.min(request.applied(), leadership.punctures.reportedBy(shard))
            : request.applied();
    var empty = new AtomicLong(after);
    LongSupplier end = () -> Math.min(state.end(), leadership.punctures.lastWanted());
    BooleanSupplier hasOwn =
        () ->
            empty.updateAndGet(from -> erasureEntries.emptyThrough(from, shard, registry.shards()))
                < end.getAsLong();
    return term.await(hasOwn, LONG_POLL)
        .thenApply(
            _ ->
                erasureEntries.ofShard(
                    after,
                    Math.min(end.getAsLong(), after + POSITIONS_PER_FEED),
                    shard,
                    registry.shards()));
  }

  CompletableFuture<LedgerCalls.Pages> keyring(LedgerCalls.PagesWanted wanted) {
    return confirmed(() -> admit(wanted.cluster()))
        .thenCompose(
            registry -> {
              for (Address address : wanted.addresses()) {
                boolean inShard = address.level() >= 0 && address.level() < Address.TOP.level();
                requireShard(registry, inShard ? Address.TOP.branchTo(address.firstLeaf()) : -1);
              }
              Root root = leadership.master.root();
              long through = root == null ? 0 : root.puncturedThrough();
              // A shard may go on before a root lacks its lost slots, and no erasure entry names
              // them.
              List<LedgerState.Cut> due = root == null ? List.of() : state.cutsAfter(root.cuts());
              return leadership.master.use(
                  keyring -> {
                    due.forEach(cut -> keyring.puncture(cut.from(), cut.to()));
                    return new LedgerCalls.Pages(
                        through, wanted.addresses().stream().map(keyring::export).toList());
                  });
            });
  }

  CompletableFuture<byte[]> secret(LedgerCalls.Named named) {
    boolean owner = admit(named.cluster()).owner().equals(named.cluster());
    CompletableFuture<?> ready =
        owner && state.secret(named.name()) == null
            ? term.propose(new Command.NameSecret(named.name()))
            : term.replica().confirmLeadership();
    return ready.thenComposeAsync(
        _ -> {
          LedgerState.Secret secret = state.secret(named.name());
          if (secret == null || secret.cut() != 0) {
            throw destroyed();
          }
          return leaf(secret.leaf());
        },
        term.loop());
  }

  // A repeat shares the outcome of a list that was not yet applied when it came, if this keeper led
  // then. Nobody had been told of any later command, so the repeat may count as the very next.
  CompletableFuture<Outcome> submit(LedgerCalls.Submission submission) {
    CompletableFuture<Outcome> applied =
        lists
            .like(submission)
            .map(first -> confirmed(() -> first).thenCompose(outcome -> outcome))
            .orElseGet(() -> propose(submission));
    return applied.thenComposeAsync(outcome -> finish(submission.request(), outcome), term.loop());
  }

  private CompletableFuture<Outcome> propose(LedgerCalls.Submission submission) {
    Registry registry = admit(submission.cluster());
    Command.Request request = submission.request();
    validate(registry, request);
    requireNoLaterRevocation(submission);
    state.erasures().purposes().validate(request);
    leadership.releases.requireFor(request);
    new LedgerCapacity(term.setup().memoryBytes())
        .require(state.erasures(), request, submission.mostErasureEntries());
    long now = term.setup().time().getAsLong();
    var outcome = term.propose(new Command.Asked(submission.cluster(), now, request));
    lists.add(submission, outcome);
    return outcome;
  }

  /** A long list may be on its way for longer than a revocation takes. */
  private void requireNoLaterRevocation(LedgerCalls.Submission submission) {
    Long version = submission.rightsAsOf();
    if (version != null
        && state.notes(Ledger.REVOCATION_NOTES + submission.cluster() + "/").keySet().stream()
            .anyMatch(
                name -> Long.parseLong(name.substring(name.lastIndexOf('/') + 1)) > version)) {
      throw Refusal.because(Refusal.Kind.CONFLICT, "", RefusalReason.OLDER_RIGHTS);
    }
  }

  CompletableFuture<LedgerQueries.Tried> tryOut(Command.ErasePeople request) {
    return confirmed(
        () -> {
          requireGrouped(request);
          state.erasures().purposes().validate(request);
          return new Requests(state.erasures()).tryOut(request);
        });
  }

  CompletableFuture<Nothing> room(LedgerQueries.RoomFor wanted) {
    return confirmed(
        () -> {
          new LedgerCapacity(term.setup().memoryBytes())
              .require(
                  state.erasures(),
                  wanted
                      .growth()
                      .plus(new Requests(state.erasures()).mostGrowthOfWaiting(wanted.mayWait())),
                  wanted.mostErasureEntries());
          return Nothing.NOTHING;
        });
  }

  CompletableFuture<Progress> progress(LedgerQueries.Awaited awaited) {
    Erasures erasures = state.erasures();
    BooleanSupplier reached =
        switch (awaited.until()) {
          case NONE, HELD, ACCEPTED -> () -> true;
          case KEY_DESTROYED -> () -> erasures.keyDestroyedThrough() >= awaited.position();
          case ERASED_IN_PART, ERASED -> () -> erasures.erasedThrough() >= awaited.position();
        };
    return term.await(reached, LONG_POLL)
        .thenCompose(_ -> confirmed(() -> progressOf(awaited.position())));
  }

  /** A long list is read in slices, and the version is that of the first. */
  CompletableFuture<Found> find(LedgerQueries.Ids request) {
    long[] positions = new long[request.ids().size()];
    return confirmed(
            () -> find(request, positions, new ArrayList<>(), 0, state.erasures().version()))
        .thenCompose(found -> found);
  }

  private CompletableFuture<Found> find(
      LedgerQueries.Ids request,
      long[] positions,
      List<PurposeStates> purposes,
      int from,
      long version) {
    KeyIds ids = request.ids();
    int to = Math.min(positions.length, from + IDS_A_SLICE);
    for (int i = from; i < to; i++) {
      positions[i] = positionOf(ids.hi(i), ids.lo(i));
    }
    // If the first purpose was set between two slices, this catches up.
    boolean withPurposes =
        !Boolean.TRUE.equals(request.withoutPurposes())
            && !state.erasures().purposes().all().isEmpty();
    while (withPurposes && purposes.size() < to) {
      purposes.add(PurposeStates.of(state.erasures(), ids.get(purposes.size())));
    }
    if (to < positions.length) {
      return confirmed(() -> find(request, positions, purposes, to, version))
          .thenCompose(found -> found);
    }
    long last = Arrays.stream(positions).reduce(0, Math::max);
    return CompletableFuture.completedFuture(
        new Found(
            positions,
            progressOf(last),
            version,
            purposes.isEmpty() ? null : PurposeStates.OfList.of(purposes)));
  }

  CompletableFuture<LedgerQueries.Stories> stories(LedgerQueries.After after) {
    return confirmed(
        () -> {
          int limit = Math.clamp(after.limit(), 1, MOST_STORIES);
          var stories = new ArrayList<Erasures.Story>();
          long bytes = 0;
          Erasures.Run previous = null;
          for (Erasures.Story story : state.erasures().stories(after.position(), limit)) {
            Erasures.Run run = story.run().listedAfter(after.eachOnce() ? previous : null);
            previous = story.run();
            stories.add(after.withNotices() ? story.of(run) : story.withoutNotice());
            Command.Context context = stories.getLast().run().context();
            KeyIds shared = story.shared();
            bytes +=
                context.noticeBytes()
                    + context.spellingBytes()
                    + (shared == null ? 0 : (long) KeyId.SIZE * shared.size());
            if (bytes >= MOST_NOTICE_BYTES) {
              break;
            }
          }
          long last = stories.isEmpty() ? state.end() : stories.getLast().run().through();
          return new LedgerQueries.Stories(stories, last < state.end() ? last : null);
        });
  }

  CompletableFuture<LedgerQueries.HeldPage> held(LedgerQueries.HoldsAfter after) {
    return confirmed(
        () -> new HoldPages(holds, state.erasures().purposes(), term.number()).held(after));
  }

  CompletableFuture<LedgerQueries.SummaryPage> holdSummary(LedgerQueries.HoldsAfter after) {
    return confirmed(
        () -> new HoldPages(holds, state.erasures().purposes(), term.number()).summary(after));
  }

  CompletableFuture<LedgerQueries.Askers> askers(LedgerQueries.Ids person) {
    return confirmed(() -> new LedgerQueries.Askers(holds.askersOf(person.ids().toList())));
  }

  CompletableFuture<Purposes.Setting[]> purposes(Nothing unused) {
    return confirmed(() -> state.erasures().purposes().settings().toArray(Purposes.Setting[]::new));
  }

  CompletableFuture<Boolean> keepsDue(Long reachedMillis) {
    return keepsDueAmid(new LedgerQueries.Dates(reachedMillis, List.of()))
        .thenApply(LedgerQueries.Due::any);
  }

  CompletableFuture<LedgerQueries.Due> keepsDueAmid(LedgerQueries.Dates dates) {
    return confirmed(
        () -> {
          Keeps keeps = state.erasures().keeps();
          long now = Math.min(dates.reachedMillis(), term.setup().time().getAsLong());
          return new LedgerQueries.Due(
              keeps.anyDue(now, dates.moves()), keeps.awaited(now, dates.moves()));
        });
  }

  CompletableFuture<LedgerQueries.Stranded> stranded(LedgerQueries.MoveAfter after) {
    return confirmed(
        () -> {
          var sequels = new Sequels(state.erasures());
          long through = Math.min(state.end(), after.position() + IDS_A_SLICE);
          return new LedgerQueries.Stranded(
              LongStream.rangeClosed(after.position() + 1, through)
                  .anyMatch(at -> sequels.isStranded(at, after.move())),
              through < state.end() ? through : null);
        });
  }

  CompletableFuture<LedgerQueries.Edition> releases(Nothing unused) {
    return confirmed(() -> new LedgerQueries.Edition(term.number(), holds.lifted()));
  }

  CompletableFuture<Long> version(Nothing unused) {
    return confirmed(state.erasures()::version);
  }

  CompletableFuture<LedgerQueries.Reference> reference(LedgerCalls.Named ref) {
    return confirmed(
        () ->
            LedgerQueries.Reference.of(
                holds.keepsAnyOf(ref.name()), state.erasures().repeated(ref.name())));
  }

  CompletableFuture<LedgerQueries.Stories> repeats(LedgerCalls.Named text) {
    return confirmed(
        () -> new LedgerQueries.Stories(state.erasures().repeatsLike(text.name()), null));
  }

  CompletableFuture<LedgerQueries.Stories> repeatsOf(long[] positions) {
    return confirmed(() -> new LedgerQueries.Stories(state.erasures().repeatsOf(positions), null));
  }

  CompletableFuture<LedgerCalls.Notes> notes(LedgerCalls.Named prefix) {
    return confirmed(() -> new LedgerCalls.Notes(state.notes(prefix.name())));
  }

  CompletableFuture<LedgerCalls.Notes> notesPage(LedgerCalls.NotesAfter asked) {
    return confirmed(() -> new LedgerCalls.Notes(state.notesPage(asked.prefix(), asked.after())));
  }

  CompletableFuture<LedgerQueries.Names> secrets(LedgerCalls.Named prefix) {
    return confirmed(() -> new LedgerQueries.Names(state.livingSecrets(prefix.name())));
  }

  CompletableFuture<LedgerQueries.Status> status(Nothing unused) {
    return confirmed(leadership.reporter::status);
  }

  private CompletableFuture<Outcome> finish(Command.Request request, Outcome outcome) {
    if (outcome.equals(Outcome.NOT_THE_OWNER)) {
      throw LedgerCalls.notTheOwner();
    }
    if (request instanceof Command.TakeOver || request instanceof Command.RecoverShards) {
      return term.loop().sleep(LedgerCalls.LONGEST_LEASE).thenApply(_ -> outcome);
    }
    if (ListsUnderWay.isLong(request)) {
      return onceHoldersKeepUp().handle((_, _) -> outcome);
    }
    return term.await(
            () -> !request.slow() || state.cutsDestroyed() >= outcome.position(), DESTRUCTION_WAIT)
        .thenApply(
            done -> {
              // A root that has any later puncture lacks these slots too, so no erasure outruns
              // them.
              if (!done && !(request instanceof Command.DestroySlots)) {
                throw Refusal.timedOut(
                    "The keepers will destroy it, but have not yet. See `shredlog keeper status`.");
              }
              return outcome;
            });
  }

  /**
   * A list's next part follows the answer to the last. So a storm keeps to the pace of the slowest
   * holder, which `key-destroyed` awaits anyway, and does not run it out of its lease.
   */
  private CompletableFuture<Boolean> onceHoldersKeepUp() {
    long near = state.end() - LedgerCalls.ERASURE_ENTRIES_A_REPLY;
    return term.await(
        () -> !leadership.leases.anyRenewingBehind(near, term.nanos()), WAIT_FOR_HOLDERS);
  }

  // What would make applying a command throw must be refused here: it would stop every keeper.
  private static void validate(Registry registry, Command.Request request) {
    if (request instanceof Command.DestroySlots(int shard, long from, long to)) {
      requireShard(registry, shard);
      // The present epoch's slots are being handed out, and go only through erasure entries.
      if (from < 0 || from >= to || to > registry.epoch() * Identity.SLOTS_PER_EPOCH) {
        throw Refusal.invalid(
            "Only slots from before the last takeover or recovery can be destroyed by range.");
      }
    } else if (request instanceof Command.Note note && note.content().length > LARGEST_NOTE_BYTES) {
      throw Refusal.invalid("A note in the ledger holds 1 MiB at most.");

    } else if (request instanceof Command.RecoverShards recover) {
      recover.shards().forEach(shard -> requireShard(registry, shard));
      if (recover.shards().size() > registry.shards()) {
        throw Refusal.invalid("Name each key shard once.");
      }
      requireAnotherEpoch(recover.epoch());
    } else if (request instanceof Command.TakeOver) {
      requireAnotherEpoch(registry.epoch());
    } else if (request instanceof Command.OfPeople named) {
      requireGrouped(named);
    }
  }

  private static void requireGrouped(Command.OfPeople named) {
    if (!named.people().wellFormed()) {
      throw Refusal.invalid("The request's ids are not grouped into people.");
    }
  }

  private static void requireAnotherEpoch(int epoch) {
    if (epoch >= LAST_EPOCH) {
      throw Refusal.conflict(
          "This registry has been taken over or recovered as often as it can be.");
    }
  }

  private long positionOf(long hi, long lo) {
    long position = erasureEntries.positionOf(hi, lo);
    var id = new KeyId(hi, lo);
    if (position == 0 && holds.isAskedFor(id)) {
      return Found.HELD_AND_ASKED;
    }
    return position == 0 && holds.get(id) != null ? Found.HELD : position;
  }

  private Progress progressOf(long position) {
    return new Progress(
        state.end(),
        state.erasures().keyDestroyedThrough(),
        state.erasures().erasedThrough(),
        leadership.reporter.waitingFor(Math.min(position, state.end())),
        state.drills(),
        new Sequels(state.erasures()).anyAwaitedAt(position));
  }

  private CompletableFuture<byte[]> leaf(long leaf) {
    return leadership
        .master
        .use(keyring -> Optional.ofNullable(keyring.leaf(leaf)))
        .thenApply(found -> found.orElseThrow(LedgerRpcHandler::destroyed));
  }

  private <T> CompletableFuture<T> confirmed(Supplier<T> answer) {
    return confirmations
        .confirm(leadership.leases.size())
        .thenApplyAsync(
            _ -> {
              if (term.ended()) {
                throw Refusal.notLeader(null);
              }
              return answer.get();
            },
            term.loop());
  }

  private Registry admit(String cluster) {
    return admit(state.registry(), cluster);
  }

  static Registry admit(@Nullable Registry registry, String cluster) {
    if (registry == null) {
      throw Refusal.unavailable(
          "The keepers have not founded the registry. Start them all, and see `shredlog alarms`.");
    }
    if (registry.fenced().contains(cluster)) {
      throw Refusal.denied("A restored cluster has taken over from this one. Stop this cluster.");
    }
    return registry;
  }

  static void requireShard(Registry registry, int shard) {
    if (shard < 0 || shard >= registry.shards()) {
      throw Refusal.invalid("This registry has " + registry.shards() + " key shards.");
    }
  }

  private static Refusal destroyed() {
    return Refusal.notFound("That secret has been destroyed, or was never made.");
  }
}
