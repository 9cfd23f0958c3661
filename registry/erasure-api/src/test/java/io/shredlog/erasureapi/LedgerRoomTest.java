package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.AlteredNodes;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Keepers with room for 109,226 erasure entries, and for a mebibyte of requests and notices. */
class LedgerRoomTest {
  private static final long MEMORY_BYTES = 4 << 20;

  private final SimWorld world = new SimWorld(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimCluster<LedgerClient> cluster = new SimCluster<>(world, LedgerRoomTest::start);
  private final LedgerClient ledger = cluster.services(1);

  @Test
  void theKeepersWarnAndThenRefuseErasureEntriesThatWouldNotFit() {
    submit(erasure(80_000, 1));
    assertThat(alarms()).doesNotContain("ledger-large");
    submit(erasure(5_000, 1));
    assertThat(alarms()).contains("ledger-large");
    Command.Erase last = erasure(24_226, 1);
    submit(last);

    assertThatThrownBy(() -> submit(erasure(1, 1))).hasMessageContaining("Raise memory_mb");
    assertThat(submit(last).position()).isEqualTo(109_226);
    assertThat(world.await(ledger.erase(new KeyIds(new long[] {1, 2}), "expired", "shredlog")))
        .isEqualTo(109_227);
  }

  @Test
  void noticesTakeRoomUntilTheyExpire() {
    submit(erasure(1, 900_000));
    assertThat(alarms()).contains("ledger-large");
    assertThatThrownBy(() -> submit(erasure(1, 200_000))).hasMessageContaining("no room");

    ledger.destroySecret("day");
    world.runFor(Duration.ofSeconds(10));
    assertThat(alarms()).doesNotContain("ledger-large");
    submit(erasure(1, 200_000));
  }

  @Test
  void thePublisherIsGivenItsBacklogAPageAtATime() {
    for (int request = 0; request < 3; request++) {
      submit(erasure(1, 300_000));
    }
    var page =
        world.await(ledger.call(LedgerQueries.STORIES, new LedgerQueries.After(0, 1000, true)));
    assertThat(page.stories()).hasSize(2);
    assertThat(page.next()).isEqualTo(2);
  }

  @Test
  void furtherHoldsOnTheSamePeopleTakeRoom() {
    var people = new KeyIds(random.longs(1000).toArray());
    for (int matter = 0; matter < 3; matter++) {
      submit(new Command.Hold(people, matter + "x".repeat(199), "counsel"));
    }

    assertThat(alarms()).contains("ledger-large");
    assertThatThrownBy(() -> submit(new Command.Hold(people, "another", "counsel")))
        .hasMessageContaining("no room");
  }

  @Test
  void aReleaseIsRefusedOnlyIfTheErasuresThatItFreesWouldNotFit() {
    Command.Erase kept = erasure(1, 1);
    KeyIds unasked = erasure(1, 1).ids();
    submit(new Command.Hold(kept.ids(), "case", "counsel"));
    submit(new Command.Hold(unasked, "case", "counsel"));
    submit(kept);
    Command.Context large = erasure(1, 1 << 20).context();

    assertThatThrownBy(() -> submit(new Command.Release(kept.ids(), null, large)))
        .hasMessageContaining("no room");
    assertThat(submit(new Command.Release(unasked, null, large)).changed()).isOne();
  }

  private static LedgerClient start(NodeContext node) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(AlteredNodes.withMemory(node, MEMORY_BYTES));
    }
    return new LedgerClient(node);
  }

  private Command.Erase erasure(int people, int noticeBytes) {
    var notice = new Command.Notice("day", new byte[12], new byte[noticeBytes]);
    return new Command.Erase(
        new KeyIds(random.longs(2L * people).toArray()),
        null,
        "officer",
        new Command.Context(notice, false));
  }

  private LedgerCalls.Outcome submit(Command.Request request) {
    return world.await(ledger.submit(request));
  }

  private List<String> alarms() {
    world.runFor(Duration.ofSeconds(4));
    return world.await(cluster.context(1).alarms().list()).stream().map(Alarm::kind).toList();
  }
}
