package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Holds.HeldId;
import io.shredlog.keeper.ledger.Holds.Hold;
import io.shredlog.keeper.ledger.Holds.Waiting;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies requests to erase, hold and release.
 *
 * <p>Invariant: a command that names people erases or keeps each of them whole. The commands that
 * name bare ids are in logs from before release 0.3.0, and are sent until every node has it. On a
 * ledger that has seen no other kind, they must go on doing exactly what they did then.
 */
public final class Requests {
  /** What a request would add to the ledger. It may free more of the heap than it takes. */
  public record Growth(long erasureEntries, long heapBytes) {
    public static final Growth NONE = new Growth(0, 0);

    /** A run, its keeps and its steps, which a command leaves for the next one to count. */
    private static final int BESIDE_A_NOTICE_BYTES = 8 << 10;

    /** Of a list of people who aren't held. */
    public static Growth atMost(long keyIds, int purposes) {
      return new Growth(keyIds * (1 + purposes), keyIds * Repeats.heapBytesOf(null, 1));
    }

    public Growth plus(Growth other) {
      return new Growth(erasureEntries + other.erasureEntries, heapBytes + other.heapBytes);
    }

    /** For a command that was tried out without its notice. */
    public Growth withNoticeOf(int bytes) {
      return erasureEntries == 0 ? this : plus(new Growth(0, bytes + BESIDE_A_NOTICE_BYTES));
    }
  }

  private static final int MOST_WAITING_BYTES = 16 << 10;

  private record Placing(KeyId on, KeyId by) {}

  private final Erasures erasures;
  private final ErasureTable erasureEntries;
  private final Holds holds;

  public Requests(Erasures erasures) {
    this.erasures = erasures;
    erasureEntries = erasures.erasureEntries();
    holds = erasures.holds();
  }

  Outcome erase(Command.EraseUnlessHeld request, long atMillis) {
    if (living(request.ids()) > 0 && holds.anyAfter(request.version())) {
      return new Outcome(0, 1, 0);
    }
    return erase(
        new Command.Erase(request.ids(), request.ref(), request.principal(), Context.NONE),
        atMillis);
  }

  Outcome expire(Command.ExpireDay request, long atMillis) {
    var asker = new Asker(null, "shredlog", new Terms(Terms.Kind.ANONYMOUS, null, null));
    return atMillis < request.key().dueMillis()
        ? Outcome.DONE
        : new Outcome(
            0, 0, erasures.addRun(List.of(request.key().id()), asker, Context.NONE, atMillis));
  }

  Outcome erase(Command.Erase request, long atMillis) {
    var asker = new Asker(request.ref(), request.principal());
    var free = new ArrayList<KeyId>();
    for (KeyId id : request.ids().toList()) {
      if (!holds.keep(id, asker)) {
        free.add(id);
      }
    }
    long before = erasureEntries.end();
    long last = erasures.addRun(free, asker, request.context(), atMillis);
    return new Outcome(
        (int) (erasureEntries.end() - before), request.ids().size() - free.size(), last);
  }

  // An erasure entry always finishes, so a hold that comes after one is not placed, unless
  // some purpose is still kept. A case-blind id may outlive its exact one, by another spelling's
  // readmission or keep. Before release 0.7.0 it was then not held.
  Outcome hold(Command.HoldPeople request, long atMillis) {
    var lives = new Readmissions(erasures);
    long version = erasures.nextVersion();
    int placed = 0;
    for (int p = 0; p < request.people().count(); p++) {
      List<KeyId> person = request.people().of(p);
      if (lives.lacksALife(person)) {
        continue;
      }
      boolean sharedCounts =
          request.level() != null
              && person.stream().anyMatch(id -> lives.hasNext(id) || erasures.keepsAnyOf(id));
      var placings = new ArrayList<Placing>();
      KeyId exact = person.getLast();
      for (KeyId id : person.reversed()) {
        exact = id.caseBlind() ? exact : id;
        if (hasKeysLeft(id) && (sharedCounts || hasKeysLeft(exact))) {
          placings.add(new Placing(id, exact));
        }
      }
      // People are counted by their exact ids.
      if (!placings.isEmpty() && placings.stream().allMatch(one -> one.on.caseBlind())) {
        placings.add(new Placing(person.getLast(), person.getLast()));
      }
      if (request.level() != null && !placings.isEmpty()) {
        KeyId counted =
            placings.stream()
                .map(Placing::on)
                .filter(id -> !id.caseBlind())
                .findFirst()
                .orElseThrow();
        placings.replaceAll(one -> one.on.caseBlind() ? one : new Placing(one.on, counted));
        // Another spelling's readmission would begin a life of theirs that nothing holds.
        person.stream()
            .filter(id -> id.caseBlind() && !hasKeysLeft(id) && !lives.hasNext(id))
            .forEach(id -> placings.add(new Placing(Life.marker(id), person.getLast())));
      }
      for (Placing one : placings) {
        var hold = new Hold(request.ref(), request.principal(), atMillis, one.by, version);
        placed += holds.place(one.on, hold) ? 1 : 0;
      }
    }
    return outcome(request.people(), placed, 0);
  }

  private boolean hasKeysLeft(KeyId id) {
    return positionOf(id) == 0 || erasures.keepsAnyOf(id);
  }

  Outcome hold(Command.Hold request, long atMillis) {
    var hold = new Hold(request.ref(), request.principal(), atMillis, null, 0);
    int placed = 0;
    int heldCount = 0;
    for (KeyId id : request.ids().toList()) {
      if (positionOf(id) == 0) {
        heldCount++;
        placed += holds.place(id, hold) ? 1 : 0;
      }
    }
    return new Outcome(placed, heldCount, 0);
  }

  Outcome release(Command.ReleasePeople request, long atMillis) {
    erasures.nextVersion();
    Predicate<Hold> wanted = wanted(request.ref(), request.version());
    var freed = new ArrayList<HeldId>();
    List<List<KeyId>> people =
        IntStream.range(0, request.people().count()).mapToObj(request.people()::of).toList();
    int lifted = holds.lift(people, wanted, freed);
    long last =
        new FreedRequests(erasures, request.context(), atMillis).run(madeWhole(freed, people));
    Outcome outcome = outcome(request.people(), lifted, last);
    byte[] standings = Objects.requireNonNull(outcome.people());
    for (int p = 0; p < standings.length; p++) {
      if (holds.hasUnlinked(people.get(p), wanted)) {
        standings[p] |= Standing.IN_DOUBT;
      }
    }
    return outcome;
  }

  /** A request that was kept for bare ids takes in all that the person has gained since. */
  private static List<HeldId> madeWhole(List<HeldId> freed, List<List<KeyId>> people) {
    var byId = new HashMap<KeyId, HeldId>();
    freed.forEach(entry -> byId.put(entry.id(), entry));
    var result = new ArrayList<HeldId>();
    for (List<KeyId> person : people) {
      List<HeldId> own = person.stream().flatMap(id -> Stream.ofNullable(byId.remove(id))).toList();
      List<Asker> askers =
          own.stream()
              .filter(entry -> !entry.id().caseBlind())
              .flatMap(entry -> Stream.ofNullable(entry.kept()))
              .toList();
      for (Asker asker : new LinkedHashSet<>(askers)) {
        var whole = new Waiting(person, asker);
        result.add(new HeldId(person.getLast(), List.of(), null, List.of(whole)));
      }
      for (HeldId entry : own) {
        boolean taken = entry.kept() != null && askers.contains(entry.kept());
        result.add(taken ? new HeldId(entry.id(), entry.holds(), null, entry.waiting()) : entry);
      }
    }
    return result;
  }

  Outcome release(Command.Release request, long atMillis) {
    Predicate<Hold> wanted = wanted(request.ref(), 0);
    var freed = new ArrayList<HeldId>();
    int lifted = 0;
    int heldCount = 0;
    for (KeyId id : request.ids().toList()) {
      lifted += holds.lift(id, wanted, freed);
      heldCount += holds.get(id) == null ? 0 : 1;
    }
    return new Outcome(
        lifted, heldCount, new FreedRequests(erasures, request.context(), atMillis).run(freed));
  }

  private static Predicate<Hold> wanted(@Nullable String ref, long version) {
    return hold -> hold.version() <= version && (ref == null || ref.equals(hold.ref()));
  }

  private Outcome outcome(PersonIds people, int changed, long position) {
    byte[] standings = new byte[people.count()];
    int held = 0;
    for (int p = 0; p < standings.length; p++) {
      standings[p] = standingOf(people.of(p));
      held += Standing.has(standings[p], Standing.HELD) ? 1 : 0;
    }
    return new Outcome(changed, held, position, null, standings);
  }

  /** A life that another of theirs has followed is not being erased any more. */
  byte standingOf(List<KeyId> person) {
    var lives = new Readmissions(erasures);
    boolean livesAgain =
        lives.laterAmong(person).anyMatch(id -> id.caseBlind() && positionOf(id) == 0);
    byte standing =
        Standing.of(
            person,
            i -> {
              KeyId id = person.get(i);
              boolean isPast = livesAgain || (lives.hasNext(id) && person.contains(Life.next(id)));
              return holds.get(id) != null ? -1 : isPast ? 0 : positionOf(id);
            });
    boolean inPart =
        !livesAgain && holds.get(person.getLast()) != null && positionOf(person.getLast()) > 0;
    return (byte) (standing | (inPart ? Standing.HELD_IN_PART : 0));
  }

  private long positionOf(KeyId id) {
    return erasureEntries.positionOf(id.hi(), id.lo());
  }

  /** More than the requests of so many people would take if they had to wait for the holds. */
  public Growth mostGrowthOfWaiting(int people) {
    return new Growth(0, (long) Math.min(people, holds.size()) * MOST_WAITING_BYTES);
  }

  /** Whom a request would be refused for now, and about how much it would add. */
  public LedgerQueries.Tried tryOut(Command.ErasePeople request) {
    return new LedgerQueries.Tried(
        new ListErasure(erasures, request).refusals(), growthOf(request));
  }

  /** About how much a request would add now. */
  public Growth growthOf(Command.Request request) {
    return switch (request) {
      case Command.ErasePeople erase -> growthOf(erase, true);
      case Command.Erase erase -> growthOfRun(living(erase.ids()), erase.context(), 0);
      case Command.JoinParts join when join.anew() != null -> new Growth(1, 0);
      case Command.Readmit readmit -> new Growth(1 + 2L * readmit.people().ids().size(), 0);
      case Command.HoldPeople hold -> growthOfHolds(hold.people().ids(), hold.ref());
      case Command.Hold hold -> growthOfHolds(hold.ids(), hold.ref());
      case Command.ReleasePeople release ->
          growthOfRelease(release.people().ids(), release.context());
      case Command.Release release -> growthOfRelease(release.ids(), release.context());
      default -> new Growth(0, 0);
    };
  }

  /** No less than {@link #growthOf}, and far quicker for a long list, as it looks nobody up. */
  public Growth mostGrowthOf(Command.ErasePeople request) {
    return growthOf(request, false);
  }

  private Growth growthOf(Command.ErasePeople request, boolean exactly) {
    Asker asker = request.asker();

    UnaryOperator<KeyId> wanted = asker.wanted();
    int entriesAnId = asker.purpose() == null ? 1 + erasures.purposes().all().size() : 1;
    var repeats = new RepeatWriter(erasures, asker, request.context());
    var standIns = new StandIns(erasures, asker, request.context());
    long living = 0;
    long bytes = 0;
    long marks = 0;
    for (int p = 0; p < request.people().count(); p++) {
      List<KeyId> person =
          exactly ? standIns.addTo(request.people().of(p)) : request.people().of(p);
      if (!holds.covers(person)) {
        living +=
            exactly
                ? person.stream().map(wanted).filter(id -> positionOf(id) == 0).count()
                : person.size() + 1;
        if (request.ref() != null && (!exactly || repeats.isUnnoted(person))) {
          bytes +=
              Repeats.heapBytesOf(
                  bytes == 0 ? request.ref() : null, person.size() + (exactly ? 0 : 1));
          marks = request.context().followsRelease07() ? 1 : 0;
        }
      } else if (!holds.keeps(person, asker)) {
        bytes += Holds.heapBytesOf(Waiting.of(request, p, erasures.purposes()));
      }
    }
    return living == 0
        ? new Growth(marks, bytes)
        : growthOfRun(living * entriesAnId, request.context(), bytes);
  }

  private Growth growthOfHolds(KeyIds ids, String ref) {
    long added =
        ids.toList().stream()
            .map(holds::get)
            .filter(e -> e == null || e.holds().stream().noneMatch(hold -> hold.ref().equals(ref)))
            .count();
    return new Growth(0, added * Holds.heapBytesOfHold(ref));
  }

  // Each request that runs frees a hold, or its own room, which is more than its run takes.
  private Growth growthOfRelease(KeyIds ids, Context context) {
    List<HeldId> held = ids.toList().stream().map(holds::get).filter(Objects::nonNull).toList();
    long kept = held.stream().filter(entry -> entry.kept() != null).count();
    long waiting =
        held.stream().flatMap(e -> e.requests().stream()).mapToLong(w -> w.ids().size()).sum();
    return growthOfRun(
        (kept + waiting) * (1 + erasures.purposes().all().size()),
        context,
        -waiting * Holds.heapBytesOfHold(""));
  }

  private static Growth growthOfRun(long erasureEntries, Context context, long otherBytes) {
    return new Growth(
        erasureEntries, otherBytes + (erasureEntries == 0 ? 0 : context.noticeBytes()));
  }

  private long living(KeyIds ids) {
    return IntStream.range(0, ids.size()).filter(i -> positionOf(ids.get(i)) == 0).count();
  }
}
