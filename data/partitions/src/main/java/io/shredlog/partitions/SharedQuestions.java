package io.shredlog.partitions;

import io.shredlog.env.Futures;
import io.shredlog.env.RequestScope;
import io.shredlog.env.Workers;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has each question under way once at most, however many ask it, and sends those that are due
 * together. Thread-safe.
 *
 * <p>Invariant: whoever asks gets the answer to a question that was sent afterwards. An older end
 * of a log would rewind a position.
 */
final class SharedQuestions<Q, A> {
  /** Sends some questions, and gives the way to each one's answer. */
  interface Sender<Q, A> {
    Function<Q, CompletableFuture<A>> send(List<Q> questions);
  }

  private final Workers workers;
  private final Sender<Q, A> sender;
  private final Map<Q, CompletableFuture<A>> unsent = new LinkedHashMap<>();
  private final Set<Q> underWay = new HashSet<>();
  private boolean sendingSoon;

  /** The sender runs on the workers, and so does whatever waits for an answer. */
  SharedQuestions(Workers workers, Sender<Q, A> sender) {
    this.workers = workers;
    this.sender = sender;
  }

  synchronized CompletableFuture<A> ask(Q question) {
    CompletableFuture<A> shared = unsent.computeIfAbsent(question, _ -> new CompletableFuture<>());
    sendSoonIfDue(question);
    return RequestScope.rejoin(shared.copy());
  }

  private void sendSoonIfDue(Q question) {
    if (!sendingSoon && unsent.containsKey(question) && !underWay.contains(question)) {
      sendingSoon = true;
      RequestScope.apart(() -> workers.execute(this::sendThoseDue));
    }
  }

  private void sendThoseDue() {
    Map<Q, CompletableFuture<A>> due = takeThoseDue();
    Function<Q, CompletableFuture<A>> answers = sender.send(List.copyOf(due.keySet()));
    due.forEach(
        (question, shared) -> {
          CompletableFuture<A> answer = answers.apply(question);
          answer.whenCompleteAsync(
              (_, _) -> {
                ended(question);
                Futures.forward(answer, shared);
              },
              workers);
        });
  }

  private synchronized Map<Q, CompletableFuture<A>> takeThoseDue() {
    sendingSoon = false;
    var due = new LinkedHashMap<>(unsent);
    due.keySet().removeIf(underWay::contains);
    due.keySet().forEach(unsent::remove);
    underWay.addAll(due.keySet());
    return due;
  }

  private synchronized void ended(Q question) {
    underWay.remove(question);
    sendSoonIfDue(question);
  }
}
