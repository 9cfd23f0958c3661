package io.shredlog.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Release;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.GeneralPath;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Misplacement;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealCheck;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.SealedPage;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.SchemaId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A policy, some schemas and everyone's keys, with each step that a stream's events can take. */
final class FramedStream {
  static final PersonHasher HASHER = new PersonHasher(new byte[32]);

  final SealPlan plan = new SealPlan();
  final Map<SchemaId, Schema> schemas = new HashMap<>();
  final StreamRules rules;

  final Set<KeyId> erased = new HashSet<>();
  final Opening opening = new Opening();
  final Opening general = GeneralPath.opening();

  FramedStream(String policy) {
    this(policy, Release.CURRENT);
  }

  FramedStream(String policy, Release inUse) {
    rules =
        new StreamRules(Policy.parse(policy), HASHER, HASHER.quarantine("orders", 0))
            .with(schemas::get)
            .asUnder(inUse);
  }

  FramedStream with(int id, Schema.Format format, String text) {
    schemas.put(SchemaId.of(id), SchemaCompiler.compile(format, text, List.of()));
    return this;
  }

  static byte[] framed(int id, byte[] payload) {
    return ByteBuffer.allocate(5 + payload.length).put((byte) 0).putInt(id).put(payload).array();
  }

  static Event event(byte[] value) {
    return new Event(0, 0, null, value, List.of());
  }

  static List<Event> numbered(List<Event> events) {
    return IntStream.range(0, events.size())
        .mapToObj(
            n ->
                new Event(
                    n, 0, events.get(n).key(), events.get(n).value(), events.get(n).headers()))
        .toList();
  }

  static KeyId id(String person) {
    return HASHER.hash(PersonId.parse(person));
  }

  FramedStream erase(String... people) {
    Arrays.stream(people).map(FramedStream::id).forEach(erased::add);
    return this;
  }

  SealPlan scan(List<Event> events, Form form) {
    var keys = new KeyBatch();
    plan.scan(rules, EventBatch.of(events), form, keys);
    lookUp(keys);
    return plan;
  }

  /** Why the event can't be attributed, or null if it can. */
  Finding.@Nullable Reason flaw(Event event) {
    List<Finding> findings = scan(List.of(event), Form.PRODUCED).findings();
    return findings.isEmpty() ? null : findings.getFirst().reason();
  }

  Event seal(Event event) {
    return seal(List.of(event), Form.PRODUCED).getFirst();
  }

  /** Also passes what it seals through the audit and through a block. */
  List<Event> seal(List<Event> events, Form form) {
    var sealed = new EventBatch();
    scan(events, form).seal(new Random(1), sealed);
    assertPassesAudit(events, form, sealed.events());
    if (IntStream.range(0, sealed.count()).allMatch(event -> BlockWriter.takes(sealed, event))) {
      var writer = new BlockWriter().begin(rules);
      IntStream.range(0, sealed.count()).forEach(event -> writer.add(sealed, event));
      var read = new EventBatch();
      new BlockReader(writer.finish(), _ -> true).read(HASHER, 0, Long.MAX_VALUE, read);
      assertThat(read.events()).isEqualTo(sealed.events());
    }
    return sealed.events();
  }

  /** Whether the search after an upgrade would find it. */
  boolean isMisplaced(Event sealed) {
    var keys = new KeyBatch();
    var opened = new EventBatch();
    opening.collect(EventBatch.of(List.of(sealed)), keys);
    lookUp(keys);
    opening.open(true, opened);
    return new Misplacement(List.of(rules.policy()), true).isIn(rules, opening, opened);
  }

  void assertPassesAudit(List<Event> originals, Form form, List<Event> sealed) {
    assertThat(audit(originals, form, sealed)).containsOnlyNulls();
  }

  List<SealCheck.@Nullable Flaw> audit(List<Event> originals, Form form, List<Event> sealed) {
    scan(originals, form);
    var page = new SealedPage();
    var batch = EventBatch.of(sealed);
    IntStream.range(0, batch.count()).forEach(event -> page.events().add(batch, event));
    lookUp(page.collect());
    var check = new SealCheck(rules, false);
    var flaws = new SealCheck.Flaw[sealed.size()];
    for (int event = 0; event < flaws.length; event++) {
      check.expect(plan, event);
      assertThat(check.open(page, event)).isTrue();
      flaws[event] = check.flawWithHindsight(this::lookUp);
    }
    return Arrays.asList(flaws);
  }

  /** Whether the audit would find that the two differ only where the original is erased. */
  boolean differsOnlyByErasure(Event original, Event sealed) {
    scan(List.of(original), Form.MASKED);
    var page = new SealedPage();
    page.events().add(sealed);
    lookUp(page.collect());
    var check = new SealCheck(rules, false);
    check.expect(plan, 0);
    assertThat(check.open(page, 0)).isTrue();
    return check.unlessErasedSince(false) != null;
  }

  List<Event> mask(List<Event> events, Form form) {
    var masked = new EventBatch();
    scan(events, form).mask(masked);
    return masked.events();
  }

  /** As a stream that an earlier release may have sealed wrongly serves it. */
  Event openAndMask(Event sealed) {
    var masked = new EventBatch();
    scan(List.of(open(sealed)), Form.MASKED).trustWhatWasDecoded(opening);
    plan.mask(masked);
    return masked.event(0);
  }

  Event open(Event sealed) {
    return open(List.of(sealed)).getFirst();
  }

  /** Also holds the result against the general path's. */
  List<Event> open(List<Event> sealed) {
    List<Event> opened = openBy(opening, sealed);
    assertThat(opened).isEqualTo(openBy(general, sealed));
    return opened;
  }

  List<Event> openBy(Opening opening, List<Event> sealed) {
    var keys = new KeyBatch();
    opening.collect(EventBatch.of(sealed), keys);
    lookUp(keys);
    var opened = new EventBatch();
    opening.open(true, opened);
    return opened.events();
  }

  void lookUp(KeyBatch keys) {
    for (int entry = 0; entry < keys.size(); entry++) {
      if (erased.contains(keys.id(entry))) {
        keys.setErased(entry, 1);
      } else {
        byte[] key = new byte[KeyBatch.KEY_SIZE];
        keys.id(entry).write(ByteBuffer.wrap(key));
        keys.setLive(entry, key, 0);
      }
    }
  }
}
