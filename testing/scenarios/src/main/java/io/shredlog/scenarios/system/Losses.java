package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.records.Event;
import io.shredlog.scenarios.Violations;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the manual allows a disaster to have cost. Anything else must still be there. */
final class Losses {
  private static final String LOST_HEADER = "shredlog-lost";
  private static final String SEALED_HEADER = "shredlog-sealed";

  /** Offsets from the first to before the last. */
  private record Gap(long from, long to) {
    boolean has(long offset) {
      return offset >= from && offset < to;
    }
  }

  private static final Gap NONE = new Gap(0, 0);

  private final Truth truth;
  private final Violations violations;
  private final Map<Integer, Gap> gaps = new HashMap<>();
  private IntPredicate keyMayBeLost = _ -> false;
  private IntPredicate keepsPlaintext = _ -> false;
  private boolean sealedAgain;

  Losses(Truth truth, Violations violations) {
    this.truth = truth;
    this.violations = violations;
  }

  /** The partition may end there, and must then go on at offsets that were never used. */
  void mayEndAt(int partition, long offset) {
    gaps.put(partition, new Gap(offset, LostOffsets.SKIP));
    truth.log(partition).tailMap(offset).values().forEach(truth::mayBeSentAgain);
  }

  /**
   * Those people's keys may be gone.
   *
   * @param plaintextLeft the events that are still in the clear too, and so can be sealed again
   */
  void mayLoseKeys(IntPredicate people, IntPredicate plaintextLeft) {
    keyMayBeLost = people;
    keepsPlaintext = plaintextLeft;
  }

  /** The migration has ended, which it may not while a sealed copy lacks its key. */
  void migrationEnded() {
    sealedAgain = true;
  }

  boolean mayBeGone(int partition, long offset) {
    return gaps.getOrDefault(partition, NONE).has(offset);
  }

  /** Checks a served event. It has outlived the disaster, and so has every one before it. */
  void served(String reader, Truth.View view, int partition, Event event) {
    if (mayBeGone(partition, event.offset())) {
      gaps.put(partition, new Gap(event.offset() + 1, LostOffsets.SKIP));
    }
    boolean marked = event.headers().stream().anyMatch(one -> one.name().equals(LOST_HEADER));
    truth.served(
        reader, marked && view == Truth.View.OPEN ? Truth.View.EITHER : view, partition, event);
    Integer number = truth.log(partition).get(event.offset());
    if (marked && number != null) {
      // Every value of a sealed event is blank, so only its list says which are lost.
      String listed = textOf(event, SEALED_HEADER) == null ? null : textOf(event, LOST_HEADER);
      for (Orders.Secret secret : Orders.secretsOf(number)) {
        violations.require(
            String.valueOf(event.valueText()).contains(secret.text())
                || (listed != null
                    && !listed.contains(secret.field().name().toLowerCase(Locale.ROOT)))
                || truth.revisions().mayHide(secret)
                || (keyMayBeLost.test(secret.person())
                    && !(sealedAgain && keepsPlaintext.test(number))),
            () -> "P2: %s was told that %s is lost".formatted(reader, secret.text()));
      }
    }
  }

  private static @Nullable String textOf(Event event, String header) {
    return event.headers().stream()
        .filter(one -> one.name().equals(header))
        .flatMap(one -> Stream.ofNullable(one.value()))
        .map(value -> new String(value, UTF_8))
        .findAny()
        .orElse(null);
  }
}
