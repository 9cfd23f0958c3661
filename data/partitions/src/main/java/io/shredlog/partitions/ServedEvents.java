package io.shredlog.partitions;

import io.shredlog.keyshards.Keys;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.LifeStamp;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares opened events with what a producer sent. Where the opened one is masked, the sent one
 * must come to the same once it is masked too. One thread at a time may use it.
 */
public final class ServedEvents {
  private static final Pattern RENAMED = Pattern.compile("^(copied-)+(?=shredlog-)");

  private final Supplier<List<StreamRules>> policies;
  private final ToLongFunction<KeyId> erasedAt;
  private final SealPlan plan = new SealPlan();
  private final KeyBatch people = new KeyBatch();

  /**
   * Makes a comparer.
   *
   * @param policies all that may have sealed or masked an event, the newest last
   * @param erasedAt the position of a person's erasure entry, or 0
   */
  public ServedEvents(Supplier<List<StreamRules>> policies, ToLongFunction<KeyId> erasedAt) {
    this.policies = policies;
    this.erasedAt = erasedAt;
  }

  /** For events read from this replica. */
  public static ServedEvents of(Partition partition, Keys keys) {
    return new ServedEvents(
        () -> rulesOf(partition, keys), person -> keys.erasedAt(person.hi(), person.lo()));
  }

  /** An event that names nobody may be under the first quarantine key, though it is destroyed. */
  private static List<StreamRules> rulesOf(Partition partition, Keys keys) {
    var all = new ArrayList<StreamRules>();
    for (PartitionState.AttachedPolicy policy : partition.state().policies()) {
      StreamRules rules = partition.rules(policy);
      KeyId first = keys.hasher().quarantine(partition.streamId(), 0);
      if (!first.equals(rules.quarantineKey())) {
        all.add(rules.quarantiningUnder(first));
      }
      all.add(rules);
    }
    return all;
  }

  /** Whether their keys, values and headers are the same, but for what has been erased. */
  public boolean same(EventBatch served, int event, EventBatch sent, int sentEvent) {
    if (served.sameBody(event, sent, sentEvent)) {
      return true;
    }
    Event ours = bodyAsSent(served.event(event));
    Event theirs = sent.event(sentEvent);
    if (ours.equals(bodyAsSent(theirs))) {
      return true;
    }
    Event placed =
        new Event(
            served.offset(event),
            theirs.timestamp(),
            theirs.key(),
            theirs.value(),
            theirs.headers());
    List<StreamRules> all = policies.get();
    plan.assuming(LifeStamp.of(served, event));
    for (StreamRules sealedBy : all) {
      for (Event opened : maskings(sealedBy, placed, Form.PRODUCED)) {
        if (ours.equals(bodyAsSent(opened))
            || maskings(all.getLast(), opened, Form.MASKED).stream()
                .anyMatch(masked -> ours.equals(bodyAsSent(masked)))) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * What a reader would now get of these events, or they themselves if no policy masks them.
   *
   * @param inPresentLives whether they were appended after their people were last readmitted
   */
  public EventBatch masked(EventBatch sent, boolean inPresentLives) {
    List<StreamRules> all = policies.get();
    if (all.isEmpty()) {
      return sent;
    }
    if (inPresentLives) {
      plan.scanLive(all.getLast(), sent, people.clear());
    } else {
      plan.assuming(null).scan(all.getLast(), sent, Form.PRODUCED, people.clear());
    }
    MissingSchemas.requireNone(plan);
    for (int entry = 0; entry < people.size(); entry++) {
      long position = erasedAt.applyAsLong(people.id(entry));
      if (position > 0) {
        people.setErased(entry, position);
      } else {
        people.setNotErased(entry);
      }
    }
    var masked = new EventBatch();
    plan.mask(masked);
    return masked;
  }

  /** The event before and after each erasure that touches it: one may have come since the read. */
  private List<Event> maskings(StreamRules rules, Event event, Form form) {
    plan.scan(rules, EventBatch.of(List.of(event)), form, people.clear());
    MissingSchemas.requireNone(plan);
    long[] positions =
        IntStream.range(0, people.size())
            // An anonymous event's day is not known here, and may have expired.
            .mapToLong(e -> AnonymousKey.is(people.id(e)) ? 1 : erasedAt.applyAsLong(people.id(e)))
            .toArray();
    var masked = new EventBatch();
    for (long through :
        LongStream.concat(LongStream.of(0), LongStream.of(positions)).distinct().toArray()) {
      for (int entry = 0; entry < positions.length; entry++) {
        if (positions[entry] > 0 && positions[entry] <= through) {
          people.setErased(entry, positions[entry]);
        } else {
          people.setNotErased(entry);
        }
      }
      plan.mask(masked);
    }
    return masked.events();
  }

  /** Its key, value and headers, with the names that the producer gave those. */
  public static Event bodyAsSent(Event event) {
    List<Event.Header> headers =
        event.headers().stream()
            .map(h -> new Event.Header(RENAMED.matcher(h.name()).replaceFirst(""), h.value()))
            .toList();
    return LifeStamp.dropFrom(new Event(0, 0, event.key(), event.value(), headers));
  }
}
