package io.shredlog.erasureapi;

import static io.shredlog.erasureapi.SimRegistry.ANY_CASE;
import static io.shredlog.erasureapi.SimRegistry.FOR;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.sealing.ids.KeyIds;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Spellings, holds and write-offs change neither what a request keeps, nor until when. */
class KeptDatesTest {
  private final PurposeDesk desk = new PurposeDesk(1);
  private final SimRegistry registry = desk.registry;

  @Test
  void aSpellingWithNothingToKeepTakesNoIdThatAnotherOfItsListKeeps() {
    registry.enrol("Ada" + FOR + "tax", "ada");
    desk.erase("T-1", "ada", "Ada");

    assertThatAdasSharedIdForTaxLives();
  }

  @Test
  void aLaterSpellingIsGivenNoDateThatItsValuesWillNotReach() {
    registry.enrol(ANY_CASE + "ada" + FOR + "tax");
    desk.erase("T-1", "ada");
    desk.pass(100);
    assertThatThrownBy(() -> desk.ask("T-2", null, false, "2099-06-30", "Ada"))
        .hasMessageContaining("another spelling");

    desk.erase("T-2", "Ada");
    assertThat(desk.keptOf("Ada")).containsExactly("tax 2037-01-15");
    assertThat(PurposeDesk.days(desk.receipts("T-2").getFirst().kept()))
        .containsExactly("tax 2037-01-15");
  }

  @Test
  void aHeldRequestKeepsWhatWasKeptThenAndWhatIsKeptAtItsRelease() {
    registry.enrol("1" + FOR + "tax", "1" + FOR + "ads", "2" + FOR + "ads");
    desk.hold("1", "2");
    desk.ask("T-1", null, false, "2099-06-30", "1");
    desk.ask("T-2", "ads", false, null, "2");
    desk.set("tax", "0");
    desk.set("ads", "1y");
    assertThatThrownBy(() -> desk.ask("T-3", "tax", false, null, "1"))
        .hasMessageContaining("--override-keep");

    desk.release("1", "2");
    assertThat(desk.keptOf("1")).containsExactly("ads 2099-07-01", "tax 2099-07-01");
    assertThat(registry.living()).containsExactly("1" + FOR + "tax", "1" + FOR + "ads");
  }

  @Test
  void requestsThatOneReleaseFreesEachCountFromTheirOwnDay() {
    desk.hold("1", "2");
    desk.erase("T-2", "2");
    desk.pass(1);
    desk.erase("T-1", "1", "2");
    desk.hold("3");
    desk.pass(1);
    desk.erase("T-1", "3");

    desk.release("1", "2", "3");
    assertThat(Stream.of("1", "2", "3").flatMap(id -> desk.keptOf(id).stream()))
        .containsExactly("tax 2037-01-16", "tax 2037-01-15", "tax 2037-01-17");
  }

  @Test
  void aWrittenOffQuarantineKeyMayHaveAnyonesInvoices() {
    var node = registry.cluster.context(1);
    var wanted =
        new Streams.NewStream(
            "orders", 1, StreamInfo.Contents.SEALED, "entities: {order: {}}", 0, 0);
    String stream = registry.world.await(node.streams().create(wanted, "f".repeat(32))).id();
    registry.list(
        new PlaintextCopy(
            "quarantine-1", "quarantine", "", "orders", stream, null, null, 0, "kept"));
    assertThat(desk.erase("T-1", "1").state()).isEqualTo(ERASED_IN_PART);

    registry.world.await(
        node.metadata().update(tx -> tx.delete(PlaintextCopy.TABLE, "quarantine-1")));
    assertThat(desk.erase("T-2", "2").state()).isEqualTo(ERASED);
  }

  @Test
  void aSpellingIsNotSaidToKeepWhatAnothersErasureHasEnded() {
    registry.enrol("Ada" + FOR + "tax", "ada");
    assertThat(desk.erase("T-1", "ada").state()).isEqualTo(ERASED);
    assertAdaIsSaidToKeep("2037-01-15 match-case");
  }

  @Test
  void aLaterSpellingWithAKeyOfItsOwnIsShownTheDateOfTheSharedKeyToo() {
    registry.enrol(ANY_CASE + "ada" + FOR + "tax", "Ada" + FOR + "tax");
    desk.erase("T-1", "ada");
    desk.pass(100);
    assertAdaIsSaidToKeep("2037-01-15 ignore-case", "2037-04-25 match-case");
    assertThat(desk.keptOf("Ada")).contains("tax 2037-01-15");
    assertThat(desk.receipts("T-1").getFirst().kept()).allMatch(kept -> kept.ids() == null);
  }

  /**
   * By the answers to her request and to a repeat of it, by their receipts, and when she is shown.
   */
  private void assertAdaIsSaidToKeep(String... daysAndStreams) {
    for (String ref : List.of("T-2", "T-3")) {
      assertThat(
              List.of(
                  desk.erase(ref, "Ada").kept(),
                  registry.show("Ada").people().getFirst().kept(),
                  desk.receipts(ref).getFirst().kept()))
          .allSatisfy(
              kept ->
                  assertThat(kept)
                      .map(one -> one.until().substring(0, 10) + " " + one.ids())
                      .containsExactly(daysAndStreams));
      assertThat(desk.receipts(ref).getFirst().version()).isEqualTo(8);
    }
  }

  private void assertThatAdasSharedIdForTaxLives() {
    var shared =
        new LedgerQueries.Ids(KeyIds.of(List.of(registry.idOf(ANY_CASE + "ada" + FOR + "tax"))));
    var ledger = new LedgerClient(registry.cluster.context(1));
    assertThat(registry.world.await(ledger.call(LedgerQueries.FIND, shared)).positions())
        .containsExactly(0);
  }
}
