package io.shredlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.erasureapi.ErasureRoutes;
import org.junit.jupiter.api.Test;

class DocumentsTest {
  @Test
  void halfASurrogatePairIsTakenInAPersonsIdAndNowhereElse() {
    assertThat(read("{\"ids\":[\"ada\\ud83d\"]}").ids()).containsExactly("ada\ud83d");
    assertThatThrownBy(() -> read("{\"ids\":[\"ada\"],\"ref\":\"T\\ud83d\"}"))
        .hasMessageContaining("half a character in `ref`");
  }

  private static ErasureRoutes.Erase read(String json) {
    return Documents.Encoding.JSON.read(json.getBytes(UTF_8), ErasureRoutes.Erase.class);
  }
}
