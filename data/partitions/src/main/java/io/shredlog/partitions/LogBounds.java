package io.shredlog.partitions;

import static java.util.stream.Collectors.toMap;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders.Leader;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.topology.Deputies;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Rpc;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Tells any log node where a partition starts and ends, as its leader says after the question. A
 * fleet of new groups asks about every partition at once, so questions are shared, and go together
 * to each leader or deputy. Thread-safe.
 */
public final class LogBounds {
  private record Question(GroupId group, boolean end) {}

  private record Questions(List<Question> all) {}

  private record Answer(Question to, long offset) {}

  /** It leaves out the questions that found no leader. */
  private record Answers(List<Answer> all) {}

  private static final Method<Questions, Answers> OF_LEADER =
      Method.of("log.bounds", Method.Lane.LIVE, Questions.class, Answers.class);
  private static final Method<Questions, Answers> OF_DEPUTY =
      Method.of("log.bounds-onward", Method.Lane.LIVE, Questions.class, Answers.class);
  private static final Method<GroupId, Long> START =
      Method.of("log.start", Method.Lane.CONTROL, GroupId.class, Long.class);
  private static final Method<GroupId, Long> END =
      Method.of("log.end", Method.Lane.CONTROL, GroupId.class, Long.class);

  /** Only until the switch to 0.7.0. */
  private static final Method<Question, Long> THROUGH_DEPUTY =
      Method.of("log.bound", Method.Lane.CONTROL, Question.class, Long.class);

  private static final Duration PER_TRY = Duration.ofSeconds(1);
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private final NodeContext node;
  private final Function<GroupId, Partition> requireLed;
  private final Rpc rpc;
  private final SharedQuestions<Question, Long> questions;

  LogBounds(NodeContext node, Function<GroupId, Partition> requireLed) {
    this.node = node;
    this.requireLed = requireLed;
    rpc = node.env().rpc();
    questions = new SharedQuestions<>(node.env().threads().serving(), this::ask);
  }

  void serve() {
    rpc.serve(START, (_, group) -> answerNow(new Question(group, false)));
    rpc.serve(END, (_, group) -> answerNow(new Question(group, true)));
    rpc.serve(THROUGH_DEPUTY, (_, asked) -> askAlone(asked));
    rpc.serve(OF_LEADER, (_, asked) -> CompletableFuture.completedFuture(answerThoseLed(asked)));
    rpc.serve(OF_DEPUTY, (_, asked) -> askLeaders(asked.all).thenCompose(LogBounds::joined));
  }

  public CompletableFuture<Long> start(GroupId group) {
    return questions.ask(new Question(group, false));
  }

  public CompletableFuture<Long> end(GroupId group) {
    return questions.ask(new Question(group, true));
  }

  private CompletableFuture<Long> answerNow(Question asked) {
    return CompletableFuture.completedFuture(answer(asked));
  }

  private long answer(Question asked) {
    Partition partition = requireLed.apply(asked.group);
    if (!partition.hasBegun()) {
      throw Refusal.notLeader(null);
    }
    return asked.end ? partition.state().stableEnd() : partition.state().startOffset();
  }

  private Answers answerThoseLed(Questions asked) {
    var answers = new ArrayList<Answer>();
    for (Question question : asked.all) {
      try {
        answers.add(new Answer(question, answer(question)));
      } catch (Refusal _) {
        // The asker looks for its leader.
      }
    }
    return new Answers(answers);
  }

  /** A question that its batch leaves unanswered goes on alone, and holds up no other. */
  private Function<Question, CompletableFuture<Long>> ask(List<Question> asked) {
    Image image = node.metadata().image();
    if (!Releases.allows(image, Release.V0_7)) {
      return question -> askAsBefore(image, question);
    }
    Batches ofDeputies = send(OF_DEPUTY, LIMIT, asked, one -> deputyFor(image, one));
    CompletableFuture<Batches> batches =
        ofDeputies.byQuestion.isEmpty()
            ? askLeaders(asked)
            : CompletableFuture.completedFuture(ofDeputies);
    return question ->
        batches
            .thenCompose(sent -> sent.answerTo(question))
            .thenCompose(
                offset ->
                    offset
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> askAlone(question)));
  }

  /** For each question that was sent, the answers of its call, which has none if it failed. */
  private record Batches(Map<Question, CompletableFuture<Map<Question, Long>>> byQuestion) {
    CompletableFuture<Optional<Long>> answerTo(Question question) {
      return byQuestion
          .getOrDefault(question, CompletableFuture.completedFuture(Map.of()))
          .thenApply(answers -> Optional.ofNullable(answers.get(question)));
    }
  }

  private static CompletableFuture<Answers> joined(Batches sent) {
    return Futures.all(
            sent.byQuestion.keySet().stream()
                .map(one -> sent.answerTo(one).thenApply(at -> at.map(to -> new Answer(one, to))))
                .toList())
        .thenApply(all -> new Answers(all.stream().flatMap(Optional::stream).toList()));
  }

  private CompletableFuture<Batches> askLeaders(List<Question> asked) {
    return node.leaders()
        .locate(asked.stream().map(Question::group).distinct().toList())
        .thenApply(
            leaders ->
                send(
                    OF_LEADER,
                    PER_TRY,
                    asked,
                    one -> Optional.ofNullable(leaders.get(one.group)).map(Leader::node)));
  }

  private Batches send(
      Method<Questions, Answers> method,
      Duration limit,
      List<Question> asked,
      Function<Question, Optional<NodeId>> addressee) {
    var byNode = new TreeMap<NodeId, List<Question>>();
    for (Question question : asked) {
      addressee
          .apply(question)
          .ifPresent(to -> byNode.computeIfAbsent(to, _ -> new ArrayList<>()).add(question));
    }
    var sent = new Batches(new LinkedHashMap<>());
    byNode.forEach(
        (to, its) -> {
          CompletableFuture<Map<Question, Long>> answers =
              rpc.call(to, method, new Questions(its), limit)
                  .thenApply(said -> said.all.stream().collect(toMap(Answer::to, Answer::offset)))
                  .exceptionally(_ -> Map.of());
          its.forEach(question -> sent.byQuestion.put(question, answers));
        });
    return sent;
  }

  private static Optional<NodeId> deputyFor(Image image, Question asked) {
    return Optional.ofNullable(Placement.find(image, asked.group))
        .flatMap(placement -> Deputies.of(image, placement.replicas().getFirst()));
  }

  private CompletableFuture<Long> askAsBefore(Image image, Question asked) {
    return deputyFor(image, asked)
        .map(
            deputy ->
                rpc.call(deputy, THROUGH_DEPUTY, asked, LIMIT)
                    .exceptionallyCompose(_ -> askAlone(asked)))
        .orElseGet(() -> askAlone(asked));
  }

  private CompletableFuture<Long> askAlone(Question asked) {
    return asked.end
        ? node.leaders().call(asked.group, END, asked.group)
        : node.leaders().call(asked.group, START, asked.group, PER_TRY, LIMIT);
  }
}
