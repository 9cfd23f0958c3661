package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.People.Named;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Command.Spelling;
import io.shredlog.keeper.ledger.Holds;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.Standing;
import io.shredlog.keeper.ledger.Terms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has the ledger erase, hold and release people. Each part's answer is of one moment. */
record PeopleCommands(NodeContext node, LedgerClient ledger, People people, Notices notices) {
  /** Enough for the longest list of ordinary ids. Some ids have twenty key ids. */
  private static final int IDS_PER_COMMAND = 2 * ErasureRoutes.MOST_IDS;

  /** A keeper applies a hold or a release in one step, which must leave time for its heartbeats. */
  private static final int HELD_IDS_PER_COMMAND = 20_000;

  /**
   * Where a request left its people.
   *
   * @param position for an erasure, the last erasure entry of those who are not held
   * @param awaited the position that stands for just them
   * @param standings each person's {@link Standing}
   */
  record Done(long position, long awaited, byte[] standings) {
    static Done of(Outcome outcome) {
      return new Done(
          outcome.position(), outcome.positionToAwait(), Objects.requireNonNull(outcome.people()));
    }

    Done followedBy(Done next) {
      byte[] all = Arrays.copyOf(standings, standings.length + next.standings.length);
      System.arraycopy(next.standings, 0, all, standings.length, next.standings.length);
      return new Done(Math.max(position, next.position), Math.max(awaited, next.awaited), all);
    }

    /** The people whose standing has any of these bits. */
    List<Integer> with(int bits) {
      return IntStream.range(0, standings.length)
          .filter(person -> Standing.has(standings[person], bits))
          .boxed()
          .toList();
    }
  }

  CompletableFuture<Done> erase(Named named, Holds.Asker asker, KeyInspector keys) {
    return PurposeView.read(node, ledger)
        .thenCompose(
            view ->
                new MoveGuard(people, view)
                    .checkErasure(named, asker.purpose())
                    .thenCompose(_ -> unused(named, asker, keys, view)))
        .thenCompose(
            unused -> {
              var sent = new AtomicInteger();
              return inParts(
                  named.parts(IDS_PER_COMMAND),
                  part ->
                      erasePart(
                          part, asker, slice(unused, sent.getAndAdd(part.count()), part.count())));
            });
  }

  private CompletableFuture<Map<String, BitSet>> unused(
      Named named, Holds.Asker asker, KeyInspector keys, PurposeView view) {
    Terms terms = asker.terms();
    return asker.purpose() != null
        ? CompletableFuture.completedFuture(Map.of())
        : new UnusedPurposes(
                people, keys, view, named, terms == null ? null : terms.keepUntilMillis())
            .find();
  }

  private static Map<String, long[]> slice(Map<String, BitSet> unused, int first, int count) {
    var slice = new TreeMap<String, long[]>();
    unused.forEach(
        (purpose, bits) -> slice.put(purpose, bits.get(first, first + count).toLongArray()));
    return slice;
  }

  /** Whether a list takes several commands, so that no one position stands for all of it. */
  static boolean isSplit(Named named) {
    return named.ids().size() > IDS_PER_COMMAND;
  }

  private static CompletableFuture<Done> inParts(
      List<Named> parts, Function<Named, CompletableFuture<Done>> command) {
    CompletableFuture<Done> done = command.apply(parts.getFirst());
    for (Named part : parts.subList(1, parts.size())) {
      done =
          done.thenCompose(
              before ->
                  command
                      .apply(part)
                      .handle(
                          (next, error) -> {
                            if (error != null) {
                              throw Refusal.timedOut(
                                  "Only the first part of the list is known to be accepted. "
                                      + Refusal.of(error).getMessage());
                            }
                            return before.followedBy(next);
                          }));
    }
    return done;
  }

  private CompletableFuture<Done> erasePart(
      Named named, Holds.Asker asker, Map<String, long[]> unused) {
    return notices
        .contextFor(named.forms())
        .thenCompose(
            context ->
                erase(
                    named,
                    Map.of(),
                    spellings ->
                        new Command.ErasePeople(
                            named.grouped(),
                            asker.ref(),
                            asker.principal(),
                            context,
                            spellings,
                            asker.terms(),
                            unused.isEmpty() ? null : unused)));
  }

  // Only the ledger knows who is held at the commit, so it says whose spellings it must keep.
  private CompletableFuture<Done> erase(
      Named named,
      Map<Integer, Spelling> spellings,
      Function<Map<Integer, Spelling>, Command.ErasePeople> command) {
    return submit(command.apply(spellings))
        .thenCompose(
            done -> {
              if (!done.with(Standing.NEEDS_OVERRIDE).isEmpty()) {
                throw Refusal.conflict(
                    "That purpose is kept, so nothing was erased. See `shredlog purpose list`. To erase it all the same, add --override-keep, which the receipt records.");
              }
              List<Integer> unspelled = done.with(Standing.UNSPELLED);
              return unspelled.isEmpty()
                  ? CompletableFuture.completedFuture(done)
                  : notices
                      .spell(named, unspelled)
                      .thenCompose(
                          more -> {
                            var all = new HashMap<>(spellings);
                            all.putAll(more);
                            return erase(named, all, command);
                          });
            });
  }

  CompletableFuture<Done> hold(Named named, String ref, String principal) {
    return inParts(
        named.parts(HELD_IDS_PER_COMMAND),
        part -> submit(new Command.HoldPeople(part.grouped(), ref, principal)));
  }

  CompletableFuture<Done> release(Named named, @Nullable String ref, @Nullable Long asOf) {
    return ledger
        .call(LedgerQueries.VERSION, Nothing.NOTHING)
        .thenApply(now -> asOf == null ? now : Math.clamp(asOf, 0, now))
        .thenCompose(
            version ->
                PurposeView.read(node, ledger)
                    .thenCompose(view -> new MoveGuard(people, view).checkRelease(named))
                    .thenCompose(
                        _ ->
                            inParts(
                                named.parts(HELD_IDS_PER_COMMAND),
                                part -> releasePart(part, ref, version))));
  }

  private CompletableFuture<Done> releasePart(Named named, @Nullable String ref, long version) {
    return notices
        .contextFor(named.forms())
        .thenCompose(
            context -> submit(new Command.ReleasePeople(named.grouped(), ref, version, context)));
  }

  private CompletableFuture<Done> submit(Command.Request request) {
    return ledger.submit(request).thenApply(Done::of);
  }
}
