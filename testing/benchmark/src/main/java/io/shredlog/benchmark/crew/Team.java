package io.shredlog.benchmark.crew;

import io.shredlog.benchmark.check.Violations;
import io.shredlog.benchmark.operator.RunFailed;
import io.shredlog.benchmark.operator.Time;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Some workers, which the director calls side by side. */
final class Team {
  private static final Duration LONGEST_ORDER = Duration.ofHours(1);

  /**
   * News for the checkers is sent on the clock, so orders in quick succession share a line. This is
   * too short for a machine to restart in.
   */
  private static final double LINE_KEPT_SECONDS = 1;

  private static final Duration REDIAL = Duration.ofMillis(250);

  private record Kept(Line line, long since) {}

  private final List<InetSocketAddress> members;
  private final String token;
  private final Duration patience;
  private final BiConsumer<String, Violations.Case> findings;
  private final Map<InetSocketAddress, Deque<Kept>> kept = new ConcurrentHashMap<>();

  /**
   * @param patience how long to keep dialling a worker that can't be reached
   */
  Team(
      List<InetSocketAddress> members,
      String token,
      Duration patience,
      BiConsumer<String, Violations.Case> findings) {
    this.members = members;
    this.token = token;
    this.patience = patience;
    this.findings = findings;
  }

  List<InetSocketAddress> members() {
    return members;
  }

  /** Gives everyone the same order. */
  <T> List<T> ask(Order order, Class<T> result) {
    return ask(_ -> order, result);
  }

  void tell(Order order) {
    ask(order, JsonNode.class);
  }

  /** Gives each member, by index, an order of its own. One that is silent fails the run. */
  <T> List<T> ask(IntFunction<Order> orders, Class<T> result) {
    return sideBySide(
        i -> {
          try {
            return call(members.get(i), orders.apply(i)).result(result);
          } catch (IOException e) {
            throw new RunFailed(silence(members.get(i), e));
          }
        });
  }

  /** Gives some members an order, and returns the answers of those that aren't silent. */
  <T> Map<InetSocketAddress, T> poll(
      Predicate<InetSocketAddress> asked, Order order, Class<T> result) {
    List<Optional<T>> replies =
        sideBySide(
            i -> {
              try {
                return asked.test(members.get(i))
                    ? Optional.of(call(members.get(i), order).result(result))
                    : Optional.empty();
              } catch (IOException e) {
                System.err.println(silence(members.get(i), e) + " Going on without it.");
                return Optional.empty();
              }
            });
    var answers = new LinkedHashMap<InetSocketAddress, T>();
    IntStream.range(0, members.size())
        .forEach(i -> replies.get(i).ifPresent(answer -> answers.put(members.get(i), answer)));
    return answers;
  }

  private <T> List<T> sideBySide(IntFunction<T> forMember) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var calls =
          IntStream.range(0, members.size())
              .mapToObj(i -> threads.submit(() -> forMember.apply(i)))
              .toList();
      var results = new ArrayList<T>();
      for (Future<T> call : calls) {
        results.add(call.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new RunFailed(String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RunFailed("The run was interrupted.");
    }
  }

  private Reply exchange(InetSocketAddress member, Order order) throws IOException {
    Deque<Kept> lines = kept.computeIfAbsent(member, _ -> new ConcurrentLinkedDeque<>());
    Kept last = lines.pollLast();
    while (last != null && Time.secondsSince(last.since) > LINE_KEPT_SECONDS) {
      last.line.close();
      last = lines.pollLast();
    }
    Line line = last == null ? dial(member) : last.line;
    try {
      Reply reply = line.call(order, LONGEST_ORDER);
      lines.addLast(new Kept(line, Time.now()));
      return reply;
    } catch (IOException e) {
      line.close();
      throw e;
    }
  }

  /** Only the dialling is tried again, since an order that was sent may have been obeyed. */
  private Line dial(InetSocketAddress member) throws IOException {
    for (long giveUpAt = Time.now() + patience.toNanos(); ; Time.sleep(REDIAL)) {
      var line = new Line(new Socket(), token);
      try {
        line.connect(member);
        return line;
      } catch (IOException e) {
        line.close();
        if (Time.now() >= giveUpAt) {
          throw e;
        }
      }
    }
  }

  private Reply call(InetSocketAddress member, Order order) throws IOException {
    Reply reply = exchange(member, order);
    reply.violations().forEach(found -> findings.accept(name(member), found));
    if (reply.failure() != null) {
      throw new RunFailed("The worker at " + name(member) + " failed: " + reply.failure());
    }
    return reply;
  }

  private static String silence(InetSocketAddress member, IOException cause) {
    return "The worker at %s didn't answer (%s). Is `bench worker` running there, with this profile?"
        .formatted(name(member), cause);
  }

  private static String name(InetSocketAddress member) {
    return member.getHostString() + ":" + member.getPort();
  }
}
