package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.shredlog.cluster.PlaintextCopy;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** Someone who was erased asks again, when the cluster has come by plaintext since. */
class RepeatedRequestTest {
  private final PurposeDesk desk = new PurposeDesk(1);
  private final SimRegistry registry = desk.registry;

  private void aTapeArrives() {
    registry.list(PlaintextCopy.of("tape", "backup", "a tape", null));
  }

  private void writeOffTheTape() {
    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("tape", "burnt"));
    registry.world.runFor(Duration.ofSeconds(3));
  }

  @Test
  void aNewReferenceWaitsForItAndNamesItsWriteOff() {
    desk.erase("T-1", "17");
    aTapeArrives();

    ErasureRoutes.Accepted again = desk.erase("T-2", "17");

    assertThat(again.state()).isEqualTo(KEY_DESTROYED);
    assertThat(again.waitingFor()).singleElement().asString().contains("a tape");
    assertThat(desk.erase("T-2", "17")).isEqualTo(again);
    assertThat(desk.receipts("T-2")).isEmpty();
    assertThat(desk.erase("T-1", "17").state()).isEqualTo(ERASED);
    assertThat(desk.show("17").state()).isEqualTo(ERASED);

    writeOffTheTape();
    assertThat(desk.stateAt(again.position())).isEqualTo(ERASED);
    Receipt.Statement receipt = desk.receipts("T-2").getFirst();
    assertThat(receipt.writtenOff()).singleElement().asString().contains("burnt");
    assertThat(Instant.parse(receipt.erasedAt())).isAfter(Instant.parse(receipt.acceptedAt()));
    assertThat(desk.receipts("T-1").getFirst().writtenOff()).isEmpty();
  }

  @Test
  void soDoesOneThatHasNoReference() {
    long first = desk.erase(null, "17").position();
    assertThat(desk.erase(null, "17").position()).isEqualTo(first);
    aTapeArrives();

    assertThat(desk.erase(null, "17").state()).isEqualTo(KEY_DESTROYED);

    writeOffTheTape();
    assertThat(desk.erase(null, "17").state()).isEqualTo(ERASED);
  }

  @Test
  void andOneForAPurposeOrInAListWithOthers() {
    desk.erase("T-1", "17");
    aTapeArrives();

    desk.ask("T-2", "ads", false, null, "17");
    desk.erase("T-3", "17", "18");

    assertThat(desk.receipts("T-2")).isEmpty();
    assertThat(desk.receipts("T-3")).isEmpty();
  }

  @Test
  void andOneThatWaitedForAHold() {
    desk.hold("17");
    desk.ask("T-1", "ads", false, null, "17");
    desk.ask("T-2", "ads", false, null, "17");
    aTapeArrives();

    desk.release("17");

    assertThat(desk.receipts("T-2")).isEmpty();
    writeOffTheTape();
    assertThat(desk.receipts("T-2")).extracting(Receipt.Statement::people).containsExactly(1L);
  }

  @Test
  void itIsListedWhileItWaits() {
    desk.erase("T-1", "17");
    aTapeArrives();
    desk.erase("T-2", "17");

    for (String ref : new String[] {null, "T-2"}) {
      assertThat(registry.call(ErasureRoutes.LIST, new ErasureRoutes.Page(null, ref)).erasures())
          .filteredOn(request -> request.state() == KEY_DESTROYED)
          .extracting(ErasureRoutes.Request::ref, ErasureRoutes.Request::people)
          .containsExactly(tuple("T-2", 1L));
    }
  }

  @Test
  void anIdThatAlsoMeansSomeoneErasedIsNoRepeat() {
    desk.erase("T-1", "17");
    aTapeArrives();

    desk.erase("T-2", "17.0");

    assertThat(desk.receipts("T-2")).isEmpty();
    writeOffTheTape();
    desk.erase("T-2", "17.0");
    assertThat(desk.receipts("T-2")).hasSize(1);
  }
}
