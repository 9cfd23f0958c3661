package io.shredlog.transactions.coordinator;

import io.shredlog.transactions.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What a coordinator keeps in memory of an unfinished transaction. It belongs to the loop. */
final class Underway {
  final String id;

  /** It counts only time in which its producer could have committed it. */
  long openMillis;

  private final @Nullable Caller beginner;
  private @Nullable CompletableFuture<?> ending;

  /** One that an earlier coordinator began has no beginner. */
  Underway(String id, @Nullable Caller beginner) {
    this.id = id;
    this.beginner = beginner;
  }

  boolean wasBegunBy(Caller caller) {
    return beginner != null && beginner.connection() == caller.connection();
  }

  /** Tells the participants the outcome, unless that is done or being done. */
  CompletableFuture<?> end(Courier courier, Transaction decided) {
    if (ending == null || ending.isCompletedExceptionally()) {
      ending = courier.end(decided);
    }
    return ending;
  }

  /** Whether every participant has ended it. */
  boolean hasEnded() {
    return ending != null && ending.state() == Future.State.SUCCESS;
  }
}
