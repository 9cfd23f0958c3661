package io.shredlog.kafka.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class GroupGateTest {
  @Test
  void aLeaseThatLapsesDuringACallGivesAnErrorThatClientsRetry() {
    var lapsed = new CompletionException(Refusal.unavailable("The lease has lapsed."));
    assertThat(GroupGate.errorFor(lapsed).exception()).isInstanceOf(RetriableException.class);
  }

  @Test
  void theCoordinatorsOwnErrorsAreKept() {
    var unknown = new CompletionException(Errors.UNKNOWN_MEMBER_ID.exception());
    assertThat(GroupGate.errorFor(unknown)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void soIsOneThatIsThrownBeforeTheCallBegins() {
    CompletableFuture<Errors> answer =
        GroupGate.answer(
            () -> {
              throw Errors.NOT_COORDINATOR.exception();
            },
            error -> error);

    assertThat(answer).isCompletedWithValue(Errors.NOT_COORDINATOR);
  }
}
