package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Release;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** A policy and an in-memory registry, for sealing single events in tests. */
public final class Workbench {
  static final PersonHasher HASHER = new PersonHasher(new byte[32]);
  static final KeyId QUARANTINE = HASHER.quarantine("orders", 0);

  final SealPlan plan = new SealPlan();
  final Set<KeyId> erased = new HashSet<>();
  final Opening opening = new Opening();
  final Opening general = new Opening().withoutOnePass();
  private final KeyBatch keys = new KeyBatch();

  final StreamRules rules;
  boolean keysWereLost;
  Release release = Release.CURRENT;
  List<KeyId> assigned = List.of();

  public Workbench(String policy) {
    this(Policy.parse(policy));
  }

  Workbench(Policy policy) {
    rules =
        new StreamRules(
            policy, HASHER, QUARANTINE, (hi, lo) -> erased.contains(new KeyId(hi, lo)) ? 1 : 0);
  }

  static KeyId id(String person) {
    return HASHER.hash(PersonId.parse(person));
  }

  public Workbench erase(String... people) {
    Arrays.stream(people).map(Workbench::id).forEach(erased::add);
    return this;
  }

  SealPlan scan(Event event, Form form) {
    return scan(List.of(event), form);
  }

  private SealPlan scan(List<Event> events, Form form) {
    plan.scan(
        rules.asUnder(release).assigning(_ -> assigned), EventBatch.of(events), form, keys.clear());
    resolve(keys);
    return plan;
  }

  SealPlan scan(Event event) {
    return scan(event, Form.PRODUCED);
  }

  Event seal(Event event) {
    return seal(event, Form.PRODUCED);
  }

  Event seal(Event event, Form form) {
    return seal(List.of(event), form).getFirst();
  }

  /** Always with the same nonces, so that two sealings can be compared. */
  List<Event> seal(List<Event> events, Form form) {
    return seal(events, form, new Random(1));
  }

  List<Event> seal(List<Event> events, Form form, Random entropy) {
    var out = new EventBatch();
    scan(events, form).seal(entropy, out);
    assertSurvivesBlocks(out);
    return out.events();
  }

  /** So whatever any test seals is also a test of the block. */
  private void assertSurvivesBlocks(EventBatch sealed) {
    var writer = new BlockWriter().begin(rules);
    var read = new EventBatch();
    var written = new ArrayList<Event>();
    long last = -1;
    for (int event = 0; event <= sealed.count(); event++) {
      if ((event == sealed.count() || sealed.offset(event) <= last) && writer.openBytes() > 0) {
        new BlockReader(writer.finish(), _ -> true).read(HASHER, 0, Long.MAX_VALUE, read);
      }
      if (event < sealed.count() && BlockWriter.takes(sealed, event)) {
        writer.add(sealed, event);
        written.add(sealed.event(event));
        last = sealed.offset(event);
      }
    }
    assertThat(read.events()).isEqualTo(written);
  }

  /** Whether the search after an upgrade would find it. */
  boolean isMisplaced(Event sealed) {
    var opened = EventBatch.of(openBy(opening, List.of(sealed), true));
    return new Misplacement(List.of(rules.policy()), true).isIn(rules, opening, opened);
  }

  public Event mask(Event event, Form form) {
    var out = new EventBatch();
    scan(event, form).mask(out);
    return out.event(0);
  }

  Event open(Event sealed) {
    return open(sealed, true);
  }

  Event open(Event sealed, boolean mayReadQuarantine) {
    return open(List.of(sealed), mayReadQuarantine).getFirst();
  }

  List<Event> open(List<Event> sealed, boolean mayReadQuarantine) {
    List<Event> opened = openBy(opening, sealed, mayReadQuarantine);
    // So whatever any test opens is also a test of the one-pass opener.
    assertThat(opened).isEqualTo(openBy(general, sealed, mayReadQuarantine));
    return opened;
  }

  List<Event> openBy(Opening opener, List<Event> sealed, boolean mayReadQuarantine) {
    var out = new EventBatch();
    opener.collect(EventBatch.of(sealed), keys.clear());
    resolve(keys);
    opener.open(mayReadQuarantine, out);
    return out.events();
  }

  void resolve(KeyBatch batch) {
    batch.setKeysWereLost(keysWereLost);
    for (int entry = 0; entry < batch.size(); entry++) {
      if (erased.contains(batch.id(entry))) {
        batch.setErased(entry, 1);
      } else {
        var key =
            ByteBuffer.allocate(KeyBatch.KEY_SIZE)
                .putLong(~batch.hi(entry))
                .putLong(~batch.lo(entry));
        batch.setLive(entry, key.array(), 0);
      }
    }
  }
}
