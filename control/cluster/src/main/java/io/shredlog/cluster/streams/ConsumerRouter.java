package io.shredlog.cluster.streams;

import io.shredlog.cluster.Access;
import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.ConsumerNotes;
import io.shredlog.cluster.readers.Consumers;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Routes consumers by their rows and grants, and gives a row to each one that has none. */
public final class ConsumerRouter implements Consumers {
  /** The most consumers that a stream records. */
  static final int MOST_CONSUMERS = 20_000;

  /** So that no one change is large, or goes far past the budget. */
  private static final int MOST_AT_ONCE = 2000;

  private static final Duration WEIGH_EVERY = Duration.ofSeconds(5);
  private static final Duration RECORD_DELAY = Duration.ofMillis(20);

  private record Sighting(String consumer, StreamInfo stream) {}

  private final Loop loop;
  private final Metadata metadata;
  private final Streams streams;
  private final Alarms alarms;
  private final Access access;
  private final boolean secure;
  private final MetadataBudget budget;
  private final Map<String, Sighting> unrecorded = new ConcurrentSkipListMap<>();
  private final ConsumerNotes notes;

  /** The ids of the streams that had no room for the last consumer that was seen. */
  private final Set<String> full = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean recording = new AtomicBoolean();

  public ConsumerRouter(
      Loop loop,
      Metadata metadata,
      Streams streams,
      Alarms alarms,
      Access access,
      boolean secure,
      MetadataBudget budget) {
    this.budget = budget;
    this.loop = loop;
    this.metadata = metadata;
    this.streams = streams;
    this.alarms = alarms;
    this.access = access;
    this.secure = secure;
    this.notes = new ConsumerNotes(loop);
    metadata.whileLeading(loop, () -> loop.every(WEIGH_EVERY, this::weigh));
  }

  private void weigh() {
    budget.alarm(metadata.image()).ifPresent(alarms::raise);
  }

  @Override
  public Route route(String consumer, StreamInfo stream) {
    Route route = choose(consumer, stream);
    if (!(route instanceof View view) || !stream.mayHoldPersonalData() || stream.isOwn()) {
      return route;
    }
    Image image = metadata.image();
    var reader =
        new ConsumerNotes.Reader(recordedName(consumer), view.stored() ? stream.id() : null);
    if (notes.isSettled(image, reader)) {
      return view;
    }
    // The ledger must not grow by the names that the stream has no room for.
    if (full.contains(stream.id())
        && image.get(ConsumerInfo.TABLE, keyOf(consumer, stream)) == null) {
      return new Unnoted(new CompletableFuture<>());
    }
    CompletableFuture<Void> noted = notes.note(reader);
    return noted.isDone() ? view : new Unnoted(noted);
  }

  @Override
  public ConsumerNotes notes() {
    return notes;
  }

  private Route choose(String consumer, StreamInfo stream) {
    if (!access.allows(consumer, Grant.READ, stream.name())) {
      return refuse(consumer, stream, "lacks the read grant. See `shredlog grant`.");
    }
    ConsumerInfo info = metadata.image().get(ConsumerInfo.TABLE, keyOf(consumer, stream));
    if (info == null) {
      seen(consumer, stream);
      info = undeclared(consumer, stream);
    }
    if (stream.policy() == null) {
      return new View(stream.oldestGeneration(), false, List.of(), false);
    }
    // One that has types has lost its declaration, and the policy may lack them.
    if (!info.declared() && (secure || !info.types().isEmpty())) {
      return refuse(consumer, stream, "is not declared. See `shredlog consumer set`.");
    }
    // The two rows may come from different images, so the consumer's can be ahead.
    int generation =
        Math.clamp(info.generation(), stream.oldestGeneration(), stream.newestGeneration());
    boolean sealed = info.hasLeftPlaintext(stream);
    if (info.reads() == Reads.SEALED && stream.migrating()) {
      if (info.wentBack(stream)) {
        return hold(
            consumer,
            stream,
            "reads sealed, and a takeover has brought the plaintext back. It waits until you finish the migration. See `shredlog migrate status`.");
      }
      if (streams.restoreGuard().predatesMigration(stream.id())) {
        return hold(
            consumer,
            stream,
            "reads sealed, and this drill has in the clear what a migration has sealed since. Restore a newer backup into a new cluster, or declare it `open` here.");
      }
    }
    if (sealed
        && info.reads() == Reads.OPEN
        && !access.allows(consumer, Grant.OPEN, stream.name())) {
      return refuse(
          consumer, stream, "reads open, but lacks the open grant. See `shredlog grant`.");
    }
    // Until its cutover a consumer sees no change, so the old stream hides no quarantined part.
    boolean quarantine = !sealed || access.allows(consumer, Grant.QUARANTINE, stream.name());
    return new View(
        generation,
        sealed && info.reads() == Reads.SEALED,
        info.asServedBy(stream).types(),
        quarantine);
  }

  /** Raises the alarm of a refusal, but has the client wait. */
  private Route hold(String consumer, StreamInfo stream, String why) {
    var _ = refuse(consumer, stream, why);
    return new Unnoted(new CompletableFuture<>());
  }

  private Refused refuse(String consumer, StreamInfo stream, String why) {
    String reason = "Consumer '%s' of stream '%s' %s".formatted(consumer, stream.name(), why);
    alarms.raise(Alarm.of("consumer-refused", reason).onStream(stream.name()).onConsumer(consumer));
    return new Refused(reason);
  }

  @Override
  public void seen(String consumer, StreamInfo stream) {
    String key = keyOf(consumer, stream);
    if (metadata.image().get(ConsumerInfo.TABLE, key) == null
        && !unrecorded.containsKey(key)
        && unrecorded.size() < MOST_CONSUMERS) {
      unrecorded.put(key, new Sighting(recordedName(consumer), stream));
      recordSoon();
    }
  }

  private void recordSoon() {
    if (!unrecorded.isEmpty() && !recording.getAndSet(true)) {
      loop.after(RECORD_DELAY, this::record);
    }
  }

  private void record() {
    List<Sighting> batch = unrecorded.values().stream().limit(MOST_AT_ONCE).toList();
    alarms
        .watch("record new consumers", metadata.update(tx -> add(tx, batch)))
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                batch.forEach(seen -> unrecorded.remove(keyOf(seen.consumer(), seen.stream())));
              }
              recording.set(false);
              recordSoon();
            });
  }

  private void add(MetadataEdit tx, List<Sighting> batch) {
    if (budget.isSpent(metadata.image())) {
      batch.forEach(seen -> full.add(seen.stream().id()));
      weigh();
      return;
    }
    var counts = new HashMap<String, Integer>();
    for (Sighting seen : batch) {
      StreamInfo stream = tx.get(StreamInfo.TABLE, seen.stream().name());
      ConsumerInfo row = undeclared(seen.consumer(), seen.stream()).asNew();
      if (stream == null
          || !stream.id().equals(row.streamId())
          || tx.get(ConsumerInfo.TABLE, row.key()) != null) {
        continue;
      }
      counts.computeIfAbsent(stream.id(), _ -> ConsumerInfo.of(metadata.image(), stream).size());
      if (counts.merge(stream.id(), 1, Integer::sum) <= MOST_CONSUMERS) {
        row.saveIn(tx);
        full.remove(stream.id());
      } else {
        full.add(stream.id());
        String message =
            "Stream '%s' has %d consumers, and records no more. If it may hold personal data, new ones wait. See `shredlog consumer remove`."
                .formatted(stream.name(), MOST_CONSUMERS);
        alarms.raise(Alarm.of("too-many-consumers", message).onStream(stream.name()));
      }
    }
  }

  private String keyOf(String consumer, StreamInfo stream) {
    return ConsumerInfo.keyOf(stream.id(), recordedName(consumer));
  }

  @Override
  public String recordedName(String consumer) {
    return NameRules.isConsumer(consumer) ? consumer : "(unprintable client id)";
  }

  static ConsumerInfo undeclared(String consumer, StreamInfo stream) {
    return new ConsumerInfo(
        consumer,
        stream.id(),
        false,
        Reads.OPEN,
        List.of(),
        ConsumerInfo.DEFAULT_MAX_STALL_MILLIS,
        0);
  }
}
