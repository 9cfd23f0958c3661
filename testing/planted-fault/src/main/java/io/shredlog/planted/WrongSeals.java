package io.shredlog.planted;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.Bytes;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.ids.KeyId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Seals an event so that it opens to the right bytes today, and is wrong after an erasure. */
final class WrongSeals {
  private WrongSeals() {}

  /** Whether everyone in the event has a key, and so does someone who is not in it. */
  static boolean fit(SealPlan plan, int event) {
    List<KeyId> named = plan.named(event);
    return !named.isEmpty()
        && named.stream().allMatch(id -> isLive(plan.keys(), id))
        && stranger(plan, event).isPresent();
  }

  /** The plaintext, marked as a sealed event that has no envelopes. */
  static Event inTheClear(SealPlan plan, int event) {
    byte[] type = plan.type(event).getBytes(UTF_8);
    var directory = new Bytes();
    directory.put(1);
    directory.putField(type, 0, type.length);
    directory.putVarint(0);
    Event plain = plaintext(plan, event);
    var headers = new ArrayList<>(plain.headers());
    headers.add(
        new Event.Header("shredlog-sealed", Arrays.copyOf(directory.array(), directory.size())));
    return new Event(plain.offset(), plain.timestamp(), plain.key(), plain.value(), headers);
  }

  /** Seals the event again, with a stranger's id and key in the place of its first owner's. */
  static Event underAnotherKey(SealPlan plan, int event) {
    var keys = new KeyBatch();
    var again = new SealPlan();
    again.scan(plan.rules(), EventBatch.of(List.of(plaintext(plan, event))), Form.MASKED, keys);
    var owners = new ArrayList<>(IntStream.range(0, keys.size()).mapToObj(keys::id).toList());
    owners.set(0, stranger(plan, event).orElseThrow());
    keys.clear();
    KeyBatch real = plan.keys();
    for (KeyId id : owners) {
      int entry = real.indexOf(id.hi(), id.lo());
      keys.setLive(keys.add(id), real, entry);
    }
    var sealed = new EventBatch();
    again.seal(new SplittableRandom(event), sealed);
    return sealed.event(0);
  }

  private static Event plaintext(SealPlan plan, int event) {
    var masked = new EventBatch();
    plan.mask(masked);
    return masked.event(event);
  }

  private static Optional<KeyId> stranger(SealPlan plan, int event) {
    KeyBatch keys = plan.keys();
    return IntStream.range(0, keys.size())
        .mapToObj(keys::id)
        .filter(id -> isLive(keys, id) && !plan.names(event, id))
        .findFirst();
  }

  private static boolean isLive(KeyBatch keys, KeyId id) {
    int entry = keys.indexOf(id.hi(), id.lo());
    return entry >= 0 && keys.outcome(entry) == KeyBatch.Outcome.LIVE;
  }
}
