package io.shredlog.keeper.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.ledger.Custody.Keeper;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.Lifetime;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerStateTest {
  private final LedgerState state = new LedgerState();

  @BeforeEach
  void found() {
    apply(new Command.Found("registry", "owner", 3, custody(1, 2, 3, 4)));
    apply(new Command.CommitRoot(root(1, 0)));
  }

  @Test
  void onlyOneCandidateOfAGenerationWinsAndNoneOutlivesAChangeOfKeepers() {
    apply(new Command.CommitRoot(root(2, 1)));
    apply(new Command.CommitRoot(root(2, 2)));
    apply(new Command.ChangeCustody(3, custody(1, 2, 3, 5)));
    apply(new Command.CommitRoot(root(3, 1)));

    assertThat(state.roots().root()).isEqualTo(root(2, 1));
  }

  @Test
  void aReplacedKeepersShareStillCounts() {
    apply(new Command.ChangeCustody(2, custody(1, 2, 3, 5)));
    Root next = root(3, 0);
    apply(new Command.CommitRoot(next));

    assertThat(destroyedIfConfirmedBy(next, 1, 2, 5)).isFalse();
    assertThat(destroyedIfConfirmedBy(next, 1, 2, 3)).isTrue();
  }

  @Test
  void erasedNeverPassesKeyDestroyedAndNeitherFalls() {
    ask(
        new Command.Erase(
            new KeyIds(new long[] {1, 1, 2, 2, 3, 3}), null, "officer", Command.Context.NONE));
    apply(new Command.Destroyed(2, 0, 1, 0));
    apply(new Command.Destroyed(1, 0, 1, 0));
    ask(new Command.Erased(3, List.of()));
    ask(new Command.Erased(1, List.of()));

    assertThat(state.erasures().keyDestroyedThrough()).isEqualTo(2);
    assertThat(state.erasures().erasedThrough()).isEqualTo(2);
  }

  @Test
  void aSnapshotHoldsItsOwnMomentAndAllOfIt() throws IOException {
    long[] ids = new SplittableRandom(1).longs(20_000).toArray();
    ask(new Command.Hold(new KeyIds(new long[] {ids[0], ids[1]}), "case", "counsel"));
    ask(new Command.Erase(new KeyIds(ids), "T-1", "officer", Command.Context.NONE));
    ask(new Command.Note("backup/1", new byte[] {1}));
    ask(new Command.DestroySecret("old"));
    apply(new Command.Destroyed(9_999, 1, 1, 5));
    byte[] before = bytesOf(state.freeze());
    LedgerState.Frozen frozen = state.freeze();
    ask(new Command.Release(new KeyIds(new long[] {ids[0], ids[1]}), null, Command.Context.NONE));

    LedgerState restored = LedgerState.read(new ByteArrayInputStream(bytesOf(frozen)), state);

    assertThat(bytesOf(restored.freeze())).isEqualTo(before);
    assertThat(restored.erasures().erasureEntries().positionOf(ids[19_998], ids[19_999]))
        .isEqualTo(9_999);
    assertThat(restored.erasures().holds().all()).hasSize(1);
    byte[] inOnePiece = bytesOf(restored.freeze(false));
    assertThat(ByteBuffer.wrap(inOnePiece).getInt(8)).as("the version").isOne();
    assertThat(bytesOf(LedgerState.read(new ByteArrayInputStream(inOnePiece), state).freeze()))
        .isEqualTo(before);
    assertThat(state.end()).isEqualTo(10_000);
  }

  @Test
  void aLongListIsPreparedInSlicesAndThenShowsAtOnceAsOneRequest() throws IOException {
    int count = 20_000;
    var ids = new KeyIds(new SplittableRandom(3).longs(2L * count).toArray());
    var exact = KeyIds.of(ids.toList().stream().map(KeyId::exact).toList());
    ask(new Command.Hold(exact.slice(0, 1), "case", "counsel"));
    ask(new Command.Erase(exact.slice(1, 3), "earlier", "officer", Command.Context.NONE));
    var people = new PersonIds(exact, IntStream.rangeClosed(0, count).toArray());
    var list =
        new Command.Asked(
            "owner",
            0,
            new Command.ErasePeople(people, "T-2", "officer", Command.Context.NONE, Map.of()));
    byte[] before = bytesOf(state.freeze());

    int slices = 1;
    for (; !state.prepare(list); slices++) {
      assertThat(bytesOf(state.freeze())).isEqualTo(before);
      assertThat(state.erasures().erasureEntries().positionOf(exact.hi(3), exact.lo(3))).isZero();
    }
    var outcome = state.apply(list);

    assertThat(slices).isGreaterThan(count / 2000);
    assertThat(outcome.held()).isOne();
    assertThat(outcome.position()).isEqualTo(count - 1);
    assertThat(state.erasures().stories(2, 10))
        .extracting(story -> story.run().people())
        .containsExactly(count - 3);
    assertThat(state.erasures().repeated("T-2").getFirst().ids().size()).isEqualTo(2);
    LedgerState replayed = LedgerState.read(new ByteArrayInputStream(before), new LedgerState());
    replayed.apply(list);
    assertThat(bytesOf(replayed.freeze())).isEqualTo(bytesOf(state.freeze()));
  }

  @Test
  void aSnapshotSharesMemoryOnlyWhereItAgreesWithTheStateThatItReplaces() throws IOException {
    var other = new LedgerState();
    other.apply(new Command.Found("registry", "owner", 3, custody(1, 2, 3, 4)));
    var random = new SplittableRandom(2);
    var notice = new Command.Notice("day", new byte[12], new byte[700_000]);
    long[] ids = {};
    for (int run = 0; run < 6; run++) {
      ids = random.longs(40_000).toArray();
      var erase =
          new Command.Erase(new KeyIds(ids), null, "officer", new Command.Context(notice, false));
      ask(erase);
      long[] others = random.longs(40_000).toArray();
      other.apply(
          new Command.Asked(
              "owner",
              0,
              run < 2
                  ? erase
                  : new Command.Erase(new KeyIds(others), null, "clerk", Command.Context.NONE)));
    }
    byte[] snapshot = bytesOf(state.freeze());

    LedgerState restored = LedgerState.read(new ByteArrayInputStream(snapshot), other);

    assertThat(bytesOf(restored.freeze())).isEqualTo(snapshot);
    assertThat(restored.erasures().heapBytes()).isEqualTo(state.erasures().heapBytes());
    for (int i = 0; i < ids.length; i += 2) {
      assertThat(restored.erasures().erasureEntries().positionOf(ids[i], ids[i + 1]))
          .isEqualTo(100_001 + i / 2);
    }
  }

  @Test
  void theRequestsThatOneReleaseFreesShareItsNotice() throws IOException {
    var ids = new KeyIds(LongStream.range(0, 400).map(n -> 2 * n).toArray());
    ask(new Command.Hold(ids, "case", "counsel"));
    for (int n = 0; n < ids.size(); n++) {
      ask(new Command.Erase(ids.slice(n, n + 1), "T-" + n, "officer", Command.Context.NONE));
    }
    var notice = new Command.Notice("day", new byte[12], new byte[100_000]);
    ask(new Command.Release(ids, null, new Command.Context(notice, false)));
    assertThat(state.erasures().heapBytes()).isLessThan(200_000);

    for (int pass = 0; pass < 2; pass++) {
      byte[] snapshot = bytesOf(state.freeze());
      assertThat(snapshot.length < 200_000).as("in the newest format").isEqualTo(pass == 1);
      Erasures read =
          LedgerState.read(new ByteArrayInputStream(snapshot), new LedgerState()).erasures();
      assertThat(read.stories(0, 200).stream().map(s -> s.run().context().notice()).distinct())
          .singleElement()
          .satisfies(one -> assertThat(one.ciphertext()).hasSize(100_000));
      ask(new Command.HoldPeople(person(1000, 0), "case", "counsel"));
    }
  }

  @Test
  void aSnapshotKeepsWhoPlacedEachHoldAndWhatWaitsForIt() throws IOException {
    var spelling = new Command.Spelling(7, new byte[12], new byte[20]);
    ask(new Command.HoldPeople(person(1, 1, 2, 0), "case", "counsel"));
    for (String ref : List.of("T-1", "T-2")) {
      ask(
          new Command.ErasePeople(
              person(1, 1, 3, 0), ref, "officer", Command.Context.NONE, Map.of(0, spelling)));
      ask(new Command.ErasePeople(person(4, 0), ref, "officer", Command.Context.NONE, Map.of()));
    }
    byte[] snapshot = bytesOf(state.freeze(false));
    LedgerState read = LedgerState.read(new ByteArrayInputStream(snapshot), new LedgerState());
    assertThat(ByteBuffer.wrap(snapshot).getInt(8)).as("the version").isEqualTo(3);
    assertThat(read.erasures().heapBytes()).isEqualTo(state.erasures().heapBytes());

    var release = new Command.ReleasePeople(person(1, 1, 2, 0), null, 1, Command.Context.NONE);
    ask(release);
    read.apply(new Command.Asked("owner", 0, release));

    assertThat(read.end()).isEqualTo(3);
    assertThat(bytesOf(read.freeze())).isEqualTo(bytesOf(state.freeze()));
  }

  /** The log of release 0.4.0 must give the positions and dates that it gave then. */
  @ParameterizedTest
  @CsvSource({"true, 5, 2", "false, 4, 0"})
  void heldTermsAndRepeatsOfAPurposeGoByTheirCommandsRulesThroughASnapshot(
      boolean perPerson, int version, int keeps) throws IOException {
    ask(new Command.SetPurpose("tax", Lifetime.parse("1d").orElseThrow(), null, "admin"));
    var both = new PersonIds(new KeyIds(new long[] {1, 0, 2, 0}), new int[] {0, 1, 2});
    ask(new Command.HoldPeople(both, "case", "counsel"));
    Terms tax = Terms.of(Terms.Kind.OVERRIDE, "tax");
    for (long n = 1; n <= 2; n++) {
      var context = new Command.Context(null, false, null, n, perPerson ? true : null, null);
      ask(new Command.ErasePeople(person(n, 0), null, "officer", context, Map.of()));
      ask(new Command.ErasePeople(person(3, 0), "T-" + n, "officer", context, Map.of(), tax, null));
    }
    ask(new Command.SetPurpose("tax", Lifetime.NOTHING, null, "admin"));
    byte[] snapshot = bytesOf(state.freeze());
    assertThat(ByteBuffer.wrap(snapshot).getInt(8)).isEqualTo(version);
    LedgerState read = LedgerState.read(new ByteArrayInputStream(snapshot), new LedgerState());

    var release =
        new Command.ReleasePeople(
            both,
            null,
            9,
            new Command.Context(null, false, null, 9L, perPerson ? true : null, null));
    ask(release);
    read.apply(new Command.Asked("owner", 0, release));
    assertThat(bytesOf(read.freeze())).isEqualTo(bytesOf(state.freeze()));
    assertThat(read.erasures().keeps().all()).hasSize(keeps);
    assertThat(read.erasures().repeated("T-2"))
        .hasSize(perPerson ? 1 : 0)
        .allMatch(one -> one.story().run().people() == 1);
  }

  /** And so must that of release 0.6.0. */
  @ParameterizedTest
  @CsvSource({"7, 7, 8, 2", ", 5, 6, 0"})
  void standInsHoldsAndRepeatsGoByTheirCommandsRulesThroughASnapshot(
      Integer level, int version, long end, int held) throws IOException {
    var context = new Command.Context(null, false, null, 0L, true, level);
    var blind = new KeyId(1, 1);
    ask(new Command.ErasePeople(person(1, 1, 1, 0), "T-1", "officer", context, Map.of()));
    apply(new Command.Destroyed(2, 0, 0, 0));
    ask(new Command.Erased(2, List.of()));
    ask(new Command.Readmit(person(1, 1, 2, 0), new long[] {1}, 0, "officer"));
    var returned =
        new PersonIds(KeyIds.of(List.of(blind, Life.next(blind), blind.exact())), new int[] {0, 3});

    ask(new Command.HoldPeople(returned, "case", "counsel", level));
    assertThat(state.erasures().holds().all()).hasSize(held);
    ask(new Command.ReleasePeople(returned, null, 9, context));
    ask(new Command.ErasePeople(returned, "T-2", "officer", context, Map.of()));
    var again = new Command.ErasePeople(returned, "T-3", "officer", context, Map.of());
    ask(again);

    byte[] snapshot = bytesOf(state.freeze());
    assertThat(ByteBuffer.wrap(snapshot).getInt(8)).isEqualTo(version);
    LedgerState read = LedgerState.read(new ByteArrayInputStream(snapshot), new LedgerState());
    assertThat(bytesOf(read.freeze())).isEqualTo(snapshot);
    assertThat(read.apply(new Command.Asked("owner", 0, again)).position()).isEqualTo(end);
    assertThat(read.end()).isEqualTo(end);
  }

  private static PersonIds person(long... halves) {
    return new PersonIds(new KeyIds(halves), new int[] {0, halves.length / 2});
  }

  private boolean destroyedIfConfirmedBy(Root root, Integer... nodes) {
    return state
        .roots()
        .destroyedBefore(
            root, k -> List.of(nodes).contains(k.node().value()) ? root.generation() : 0);
  }

  private void ask(Command.Request request) {
    apply(new Command.Asked("owner", 0, request));
  }

  private void apply(Command command) {
    state.apply(Command.FORMAT.decode("an entry", Command.FORMAT.encode(command)));
  }

  private static byte[] bytesOf(LedgerState.Frozen frozen) throws IOException {
    var out = new ByteArrayOutputStream();
    frozen.writeTo(out);
    return out.toByteArray();
  }

  private static Custody custody(int... nodes) {
    return new Custody(
        IntStream.of(nodes)
            .mapToObj(n -> new Keeper(new NodeId(n), new DiskId("d" + n), "z" + n))
            .toList());
  }

  private static Root root(long generation, int candidate) {
    return new Root(generation, new PageId(generation, candidate), 2, 0, 0);
  }
}
