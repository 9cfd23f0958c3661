package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Another form of an id gets its key only after the request to erase has been answered. */
class LateFormsTest {
  private final SimRegistry registry = new SimRegistry(1);

  @Test
  void aCallerThatWaitsIsNotToldThatNothingWasDone() {
    registry.list(PlaintextCopy.of("x", "backup", "a tape", null));
    var reply =
        registry.ask(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("Ada"), null, ERASED));
    registry.until("her key is destroyed", () -> registry.stateOf("Ada") == KEY_DESTROYED);
    registry.enrol("ada");
    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("x", "shredded"));

    assertThatThrownBy(() -> registry.world.await(reply))
        .hasMessageStartingWith(ErasureRoutes.LATE_FORMS)
        .matches(error -> Refusal.of(error).kind() == Refusal.Kind.TIMED_OUT);
  }

  @Test
  void aCallerThatDoesNotWaitIsToldToAskAgainAndThenLearnsOfIt() {
    var history =
        new PlaintextCopy("x", PlaintextCopy.LOST_DISK, "a disk", null, null, null, null, 0, null);
    var metadata = registry.cluster.context(1).metadata();
    registry.world.await(metadata.update(tx -> tx.put(PlaintextCopy.TABLE, "x", history)));
    var request = new ErasureRoutes.Erase(List.of("Ada"), null, KEY_DESTROYED);
    assertThat(registry.call(ErasureRoutes.ERASE, request).historyUnsealed()).isTrue();
    registry.enrol("ada");
    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("x", "shredded"));

    var wait =
        new ErasureRoutes.Wait(registry.show("Ada").people().getFirst().position(), ERASED, null);
    assertThat(registry.call(ErasureRoutes.WAIT, wait))
        .hasFieldOrPropertyWithValue("historyUnsealed", true);
    var again = new ErasureRoutes.Erase(List.of("Ada"), null, ERASED);
    assertThatThrownBy(() -> registry.call(ErasureRoutes.ERASE, again))
        .hasMessageContaining("another form");
    var both = new ErasureRoutes.Erase(List.of("Ada", "ada"), null, ERASED);
    assertThat(registry.call(ErasureRoutes.ERASE, both))
        .returns(ERASED, ErasureRoutes.Accepted::state)
        .returns(null, ErasureRoutes.Accepted::historyUnsealed);
  }
}
