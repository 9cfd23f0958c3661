package io.shredlog.cli.policy;

import io.shredlog.cli.AdminClient;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.cluster.streams.StreamRoutes.StreamView;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.policytools.check.PolicyChecker;
import io.shredlog.policytools.check.StreamPeople;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Samples the cluster's other streams, to see what their policies call people. */
final class OtherStreams {
  private static final long EVENTS_IN_ALL = 1_000_000;
  private static final long LEAST_EVENTS_EACH = 5000;
  private static final int AT_ONCE = 8;

  @Option(
      names = "--compare-events",
      paramLabel = "N",
      description =
          "Compare ids with about this many events of each other stream that has a policy, or with none if 0. By default, a million in all.")
  private @Nullable Long eventsEach;

  /** Of every stream with a policy, but for those named. */
  List<StreamPeople> beside(Set<String> names, AdminClient client, Consumer<String> progress) {
    if (eventsEach != null && eventsEach < 0) {
      throw Refusal.invalid("--compare-events must be 0 or more.");
    }
    List<StreamView> others =
        Stream.of(client.callPatiently(StreamRoutes.LIST, Nothing.NOTHING))
            .filter(view -> view.policy() != null && !names.contains(view.name()))
            .filter(view -> !view.name().startsWith(StreamInfo.OWN_PREFIX))
            .toList();
    long events =
        Objects.requireNonNullElse(
            eventsEach, Math.max(LEAST_EVENTS_EACH, EVENTS_IN_ALL / Math.max(1, others.size())));
    return others.stream()
        .filter(_ -> events > 0)
        .gather(Gatherers.mapConcurrent(AT_ONCE, view -> read(client, view, events, progress)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<StreamPeople> read(
      AdminClient client, StreamView view, long events, Consumer<String> progress) {
    Policy policy = Policy.parse(Objects.requireNonNull(view.policy()));
    try {
      Survey survey =
          new StreamSurvey(client, view.name(), policy, List.of())
              .run(events, _ -> progress.accept("Comparing ids with " + view.name() + "."));
      return Optional.of(PolicyChecker.peopleOf(view.name(), policy, survey.finish()));
    } catch (Refusal refusal) {
      if (refusal.kind() == Refusal.Kind.NOT_FOUND) {
        return Optional.empty();
      }
      throw new Refusal(
          refusal.kind(),
          "Stream %s can't be read to compare its ids. %s To compare with no stream, give --compare-events 0."
              .formatted(view.name(), refusal.getMessage()),
          null);
    }
  }
}
