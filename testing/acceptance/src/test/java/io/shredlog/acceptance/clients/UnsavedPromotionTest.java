package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.benchmark.operator.Server;
import io.shredlog.benchmark.operator.Shredlog;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Promotions while the keepers, from whom a takeover would learn of them, are away. */
class UnsavedPromotionTest extends ImportingByPattern {
  private static final String UNSAVED = "most of the keepers have not saved it";

  @Test
  void neitherItNorItsRepeatIsConfirmed() throws Exception {
    fill("unsaved");
    importTopic("unsaved");
    awaitChecked("unsaved", 50);

    Server.killTogether(cluster.keepers());
    try {
      assertThat(promote("unsaved").err()).contains(UNSAVED);
      assertThat(promoting("unsaved").err()).contains(UNSAVED);
    } finally {
      cluster.restart();
    }
    Program.await(() -> promoting("unsaved").exitCode() == 0, () -> promoting("unsaved").text());
  }

  /** The nodes refuse for a while after they have lost the keepers. */
  private static Shredlog.Result promote(String stream) {
    var last = new AtomicReference<Shredlog.Result>();
    Program.await(
        () -> {
          last.set(shredlog.attempt("stream", "promote", stream, "--yes"));
          return last.get().exitCode() == 0 || last.get().err().contains(UNSAVED);
        },
        () -> last.get().text());
    return last.get();
  }
}
