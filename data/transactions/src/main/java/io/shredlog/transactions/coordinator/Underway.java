package io.shredlog.transactions.coordinator;

import io.shredlog.transactions.Challenge;
import io.shredlog.transactions.TransactionNumber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** What a coordinator keeps in memory of an unfinished transaction. It belongs to the loop. */
final class Underway {
  final TransactionNumber number;

  /** Admits only a request to end it that was sent after it began. */
  final Challenge challenge;

  /** It counts only time in which its producer could have committed it. */
  long openMillis;

  private @Nullable CompletableFuture<?> ending;

  Underway(TransactionNumber number, Challenge challenge) {
    this.number = number;
    this.challenge = challenge;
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
