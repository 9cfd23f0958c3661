package io.shredlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.NodeId;
import io.shredlog.keeper.Ledger;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a takeover has of tables that no product code knows of. */
class LastingTablesTest {
  private static final Table<String> RULES = Table.lasting("test-rules", String.class);
  private static final Table<String> TAGS = Table.lastingByStream("test-tags", String.class);
  private static final Table<String> JOBS = new Table<>("test-jobs", String.class);

  private final MemoryStore store = new MemoryStore();
  private final Site owner = Site.owner(1, Site.POLICY).visit("ada");

  @BeforeEach
  void backUp() {
    owner.backUp(store);
  }

  @Test
  void theLastingRowsAsTheyWereConfirmedThoughEveryMachineThenLostPower() {
    Site heir = owner.attached().restore(store);
    String visits = StreamInfo.require(owner.node().metadata().image(), Site.STREAM).id();
    owner.edit(tx -> tx.put(RULES, "a", "dropped"));
    owner.edit(
        tx -> {
          tx.delete(RULES, "a");
          tx.put(RULES, "b", "kept");
          tx.put(TAGS, visits + "/1", "of a restored stream");
          tx.put(TAGS, "f".repeat(32) + "/1", "of a lost stream");
          tx.put(JOBS, "c", "in progress");
        });
    owner.loseLogNodes();
    keepers().forEach(keeper -> owner.cluster.machine(keeper).cutPower());
    keepers().forEach(owner.cluster::start);

    heir.restoreAndTakeOver(store);

    assertThat(heir.rows().all(RULES)).containsExactly("kept");
    assertThat(heir.rows().all(TAGS)).containsExactly("of a restored stream");
    assertThat(heir.rows().all(JOBS)).isEmpty();
  }

  @Test
  void aSecondTakeoverGoesByTheFirstHeirThoughTheFounderStillRuns() {
    owner.edit(tx -> tx.put(RULES, "a", "the founder's"));
    Site first = owner.attached().restoreAndTakeOver(store);
    first.edit(tx -> tx.put(RULES, "b", "the heir's"));
    owner.edit(tx -> tx.put(RULES, "c", "after the fence"));
    first.loseLogNodes();

    Site second = first.attached().restoreAndTakeOver(store);

    assertThat(second.rows().all(RULES)).containsExactly("the founder's", "the heir's");
  }

  @Test
  void aKeeperThatMissedTheChangeIsOutvoted() {
    owner.cluster.machine(keepers().getFirst()).kill();
    owner.edit(tx -> tx.put(RULES, "a", "kept"));
    owner.loseLogNodes();
    owner.cluster.start(keepers().getFirst());

    assertThat(owner.attached().restoreAndTakeOver(store).rows().all(RULES))
        .containsExactly("kept");
  }

  @Test
  void withoutTheKeepersAChangeIsNotConfirmedNorIsItsRepeat() {
    keepers().forEach(keeper -> owner.cluster.machine(keeper).kill());
    owner.edit(tx -> tx.put(JOBS, "a", "needs none"));

    for (int tries = 0; tries < 2; tries++) {
      assertThatThrownBy(() -> owner.edit(tx -> tx.put(RULES, "a", "unsure")))
          .hasMessageContaining("a takeover could lose it");
    }
  }

  @Test
  void theNotesOfRecipientsThatAnEarlierReleaseKeptStillLoadAndThenGo() {
    Site heir = owner.attached().restore(store);
    String visits = StreamInfo.require(owner.rows(), Site.STREAM).id();
    var copy = PlaintextCopy.of("kept-1", Recipients.KEPT, "records", Site.STREAM);
    Ledger ledger = Ledger.connect(owner.node());
    owner.sleep(Duration.ofSeconds(3));
    owner.world.await(ledger.note("recipient/crm", new byte[] {1}));
    owner.world.await(ledger.note("recipient-sealed/" + visits + "/lake", new byte[] {1}));
    owner.world.await(ledger.note("recipient-kept/kept-1", PlaintextCopy.NOTE.encode(copy)));
    owner.loseLogNodes();

    heir.restoreAndTakeOver(store).sleep(Duration.ofSeconds(3));

    assertThat(Recipients.of(heir.rows())).containsExactly("crm");
    assertThat(Recipients.sealedConsumers(heir.rows(), visits)).containsExactly("lake");
    assertThat(heir.kindsOfCopy()).contains(Recipients.KEPT);
    assertThat(heir.world.await(Ledger.connect(heir.node()).notes("recipient"))).isEmpty();
  }

  private List<Integer> keepers() {
    return owner.settings.foundersWith(Role.KEEPER).stream().map(NodeId::value).toList();
  }
}
