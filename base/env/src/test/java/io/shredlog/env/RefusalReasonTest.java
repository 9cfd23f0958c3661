package io.shredlog.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RefusalReasonTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          STOPPED     | Node 3 is not running, so it can't be reached.
          UNREACHABLE | Node 3 can't be reached.
          UNSERVED    | A node is starting. Try again.
          TOO_LATE    | The request may have been held up on its way, so its sender may have given up. Send it again.
          ADOPTED     | This keeper has been adopted.
                      | Group ledger is not available. Node 3 can't be reached. See `shredlog cluster status`.
          """)
  void whatRelease030SendsIsUnderstood(RefusalReason reason, String message) {
    assertThat(Refusal.received(Refusal.Kind.UNAVAILABLE, message, null).reason())
        .isEqualTo(reason);
  }

  @ParameterizedTest
  @EnumSource
  void everyReasonSurvivesBeingSent(RefusalReason reason) {
    Refusal sent = Refusal.because(Refusal.Kind.UNAVAILABLE, "Node 3", reason).inDoubt();
    Refusal got = Refusal.received(sent.kind(), sent.getMessage(), null);

    assertThat(reason.explains(sent)).isTrue();
    assertThat(reason.explains(new CompletionException(got))).isTrue();
  }

  @Test
  void aLocalRefusalGetsNoReasonFromItsWords() {
    assertThat(Refusal.unavailable("The source can't be reached.").reason()).isNull();
  }
}
