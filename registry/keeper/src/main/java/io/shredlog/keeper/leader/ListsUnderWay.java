package io.shredlog.keeper.leader;

import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.Command.ErasePeople;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.LedgerCalls.Submission;
import io.shredlog.keeper.ledger.PersonIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * The long lists of erasures that a leader has proposed and not yet applied, so that one which is
 * sent again need not be applied again. It lives on the ledger's loop.
 */
final class ListsUnderWay {
  /** A shorter list is applied in about the time that it takes to join one. */
  private static final int LEAST_IDS = 1000;

  private record Proposed(String cluster, ErasePeople list, CompletableFuture<Outcome> outcome) {}

  private final List<Proposed> proposed = new ArrayList<>();
  private final Executor loop;

  ListsUnderWay(Executor loop) {
    this.loop = loop;
  }

  static boolean isLong(Command.Request request) {
    return request instanceof ErasePeople list && list.people().ids().size() >= LEAST_IDS;
  }

  void add(Submission submission, CompletableFuture<Outcome> outcome) {
    if (submission.request() instanceof ErasePeople list && isLong(list)) {
      proposed.add(new Proposed(submission.cluster(), list, outcome));
      var _ =
          outcome.whenCompleteAsync((_, _) -> proposed.removeIf(one -> one.outcome.isDone()), loop);
    }
  }

  /** The coming outcome of a list that asks for the same. */
  Optional<CompletableFuture<Outcome>> like(Submission submission) {
    return submission.request() instanceof ErasePeople list
        ? proposed.stream()
            .filter(one -> !one.outcome.isDone() && one.cluster.equals(submission.cluster()))
            .filter(one -> asksTheSame(one.list, list))
            .map(Proposed::outcome)
            .findFirst()
        : Optional.empty();
  }

  /** The {@link Command.Context} and the unused purposes count only the first time. */
  private static boolean asksTheSame(ErasePeople one, ErasePeople other) {
    return Objects.equals(one.ref(), other.ref())
        && one.principal().equals(other.principal())
        && Objects.equals(one.terms(), other.terms())
        && one.spellings().keySet().equals(other.spellings().keySet())
        && areTheSame(one.people(), other.people());
  }

  private static boolean areTheSame(PersonIds one, PersonIds other) {
    return Arrays.equals(one.starts(), other.starts())
        && one.ids().size() == other.ids().size()
        && IntStream.range(0, one.ids().size())
            .allMatch(i -> one.ids().get(i).equals(other.ids().get(i)));
  }
}
