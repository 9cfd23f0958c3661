package io.shredlog.partitions.watch;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.partitions.fetch.ConsumerProgress;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.fetch.ReadSource;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.Replicas;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reports what this node has really sent to a stream's consumers. It reads no metadata. */
public final class ServedReport {
  public static final Method<Query, Answer> ASK =
      Method.of("log.served", Method.Lane.LIVE, Query.class, Answer.class);

  public record Query(String streamId) {}

  /** How long ago a consumer was last sent events from one source, on any partition. */
  public record Latest(String consumer, ReadSource source, long nanosAgo) {}

  public record Answer(List<Latest> latest) {}

  private record Key(String consumer, ReadSource source) {}

  private ServedReport() {}

  static void serve(Env env, Replicas replicas, FetchPath fetches) {
    env.rpc()
        .serve(
            ASK,
            (_, query) -> env.threads().live().submit(() -> answer(env, replicas, fetches, query)));
  }

  private static Answer answer(Env env, Replicas replicas, FetchPath fetches, Query query) {
    long now = env.clock().nanos();
    Map<Key, Long> ages = new LinkedHashMap<>();
    for (LocalPartition partition : replicas.of(query.streamId())) {
      for (ConsumerProgress progress : fetches.audience(partition).all()) {
        progress
            .lastSentNanos()
            .forEach(
                (source, at) ->
                    ages.merge(new Key(progress.consumer(), source), now - at, Math::min));
      }
    }
    return new Answer(
        ages.entrySet().stream()
            .map(age -> new Latest(age.getKey().consumer(), age.getKey().source(), age.getValue()))
            .toList());
  }
}
