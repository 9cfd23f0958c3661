package io.shredlog.reader;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.sealing.lending.Lending.Renewal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HttpLenderTest {
  @Test
  void aTokenLosesItsLineBreakAndABrokenOneIsNotShown() {
    List<String> admin = List.of("https://127.0.0.1:1");

    assertThat(new ReaderSettings(admin, "secret\n", null, Duration.ZERO, 1).token())
        .isEqualTo("secret");
    assertThatThrownBy(() -> new ReaderSettings(admin, "secret\nmore", null, Duration.ZERO, 1))
        .hasMessageContaining("on one line")
        .hasMessageNotContaining("secret");
  }

  @Test
  void aNodeThatFallsSilentInTheMiddleOfAnAnswerIsGivenUp() throws Exception {
    try (var node = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var lender = new HttpLender(settingsFor(node))) {
      var renewal = CompletableFuture.supplyAsync(() -> lender.renew(new Renewal("reader", 0)));
      try (var link = node.accept()) {
        link.getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{".getBytes(US_ASCII));

        assertThatExceptionOfType(ExecutionException.class)
            .isThrownBy(() -> renewal.get(20, TimeUnit.SECONDS))
            .havingCause()
            .isInstanceOfSatisfying(
                ReaderException.class, failure -> assertThat(failure.retriable()).isTrue());
      }
    }
  }

  private static ReaderSettings settingsFor(ServerSocket node) {
    List<String> urls = List.of("http://127.0.0.1:" + node.getLocalPort());
    return new ReaderSettings(urls, "token", null, Duration.ofSeconds(1), 1);
  }
}
