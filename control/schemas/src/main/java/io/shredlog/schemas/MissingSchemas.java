package io.shredlog.schemas;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.SchemaId;
import io.shredlog.sealing.schema.Schemas;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sees to the schemas that streams' events name and this node lacks: it has them fetched from the
 * followed registry, and raises an alarm if that doesn't bring them. Thread-safe.
 */
public final class MissingSchemas {
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration REMEMBERED = Duration.ofSeconds(30);
  private static final Duration FETCH_WAIT = Duration.ofSeconds(10);
  private static final Duration BETWEEN_FETCHES = Duration.ofSeconds(3);

  /** A node may hear of a schema from a producer a moment before it does from the controller. */
  private static final Duration GRACE = Duration.ofMillis(500);

  /** Damaged events can name any number of schemas. */
  private static final int MOST_OF_A_STREAM = 8;

  private final NodeContext node;
  private final Loop loop;
  private final HeldSchemas held;
  private final Map<String, OfStream> streams = new ConcurrentHashMap<>();

  public MissingSchemas(NodeContext node) {
    this.node = node;
    this.loop = node.env().threads().controlLoop();
    this.held = new HeldSchemas(node.metadata());
  }

  /** The look-up for one stream's events, which is the same object each time. */
  public Schemas of(String streamId) {
    return streams.computeIfAbsent(streamId, OfStream::new);
  }

  /**
   * Refuses, retriably, if a scan met an event whose people it couldn't see for want of a schema.
   */
  public static void requireNone(SealPlan plan) {
    if (!plan.unknownSchemas().isEmpty()) {
      throw Refusal.unavailable(lacking(namesIn(plan)));
    }
  }

  /** The ids and GUIDs of the schemas that a scan missed. */
  public static List<String> namesIn(SealPlan plan) {
    return plan.unknownSchemas().stream().map(SchemaId::toString).toList();
  }

  /** Says which schemas are missing, and how to add them. */
  public static String lacking(List<String> names) {
    return "The cluster lacks schema %s%s. Add it with `shredlog schema sync` or `shredlog schema add`."
        .formatted(
            String.join(", ", names.subList(0, Math.min(names.size(), MOST_OF_A_STREAM))),
            names.size() > MOST_OF_A_STREAM ? " and others" : "");
  }

  private long now() {
    return node.env().clock().nanos();
  }

  /** Only the loop touches it, but for when it was last seen. */
  private static final class Miss {
    final long firstNanos;
    volatile long lastNanos;
    long fetchAtNanos;
    boolean fetching;
    @Nullable String problem;

    Miss(long nanos) {
      firstNanos = nanos;
      lastNanos = nanos;
      fetchAtNanos = nanos;
    }
  }

  private final class OfStream implements Schemas {
    private final String streamId;
    private final Map<String, Miss> misses = new ConcurrentSkipListMap<>();
    private final AtomicBoolean ticking = new AtomicBoolean();
    private @Nullable Alarm raised;

    OfStream(String streamId) {
      this.streamId = streamId;
    }

    @Override
    public @Nullable Schema find(SchemaId id) {
      Schema found = held.find(id);
      if (found == null) {
        missed(id.toString());
      }
      return found;
    }

    @Override
    public @Nullable Schema peek(SchemaId id) {
      return held.find(id);
    }

    private void missed(String name) {
      if (misses.size() < MOST_OF_A_STREAM || misses.containsKey(name)) {
        misses.computeIfAbsent(name, _ -> new Miss(now())).lastNanos = now();
      }
      if (!ticking.getAndSet(true)) {
        loop.execute(this::tick);
      }
    }

    private void tick() {
      Image image = node.metadata().image();
      misses
          .entrySet()
          .removeIf(
              miss ->
                  HeldSchemas.has(image, miss.getKey())
                      || now() - miss.getValue().lastNanos > REMEMBERED.toNanos());
      boolean following = FollowedRegistry.of(image) != null;
      if (following) {
        misses.forEach(this::fetchIfDue);
      }
      show(StreamInfo.withId(image, streamId), following ? FETCH_WAIT : GRACE);
      ticking.set(false);
      if (!misses.isEmpty() && !ticking.getAndSet(true)) {
        loop.after(TICK, this::tick);
      }
    }

    private void fetchIfDue(String name, Miss miss) {
      if (!miss.fetching && now() - miss.fetchAtNanos >= 0) {
        miss.fetching = true;
        node.leaders()
            .call(ControllerCalls.GROUP, FollowedRegistry.FETCH, name, FETCH_WAIT, FETCH_WAIT)
            .whenCompleteAsync(
                (_, error) -> {
                  miss.fetching = false;
                  miss.fetchAtNanos = now() + BETWEEN_FETCHES.toNanos();
                  miss.problem = error == null ? null : Refusal.of(error).getMessage();
                },
                loop);
      }
    }

    private void show(@Nullable StreamInfo stream, Duration patience) {
      List<Map.Entry<String, Miss>> overdue =
          misses.entrySet().stream()
              .filter(
                  miss ->
                      miss.getValue().problem != null
                          || now() - miss.getValue().firstNanos >= patience.toNanos())
              .toList();
      if (stream != null && !overdue.isEmpty()) {
        String problem = Objects.requireNonNullElse(overdue.getFirst().getValue().problem, "");
        String message =
            "Events can't be sealed or masked, so their producers and consumers may be waiting. %s %s"
                .formatted(lacking(overdue.stream().map(Map.Entry::getKey).toList()), problem);
        raised = Alarm.of("unknown-schema", message.strip()).onStream(stream.name());
        node.alarms().raise(raised);
      } else if (raised != null) {
        node.alarms().clear(raised);
        raised = null;
      }
    }
  }
}
