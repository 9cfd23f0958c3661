package io.shredlog.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import io.shredlog.sealing.Finding.Reason;
import io.shredlog.sealing.Form;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random schemas, policies and events, judged by Apache Avro and protobuf-java. */
class GeneratedSchemasTest {
  private static final int ID = 7;
  private static final int TRIES = 300;

  /** A schema's stream, with its id in each value's prefix or in a header. */
  private record Trial(
      GeneratedSchema schema, FramedStream stream, boolean inHeader, Random random) {
    static Trial of(boolean avro, long seed) {
      var random = new Random(seed);
      GeneratedSchema schema = avro ? new GeneratedAvro(random) : new GeneratedProtobuf(random);
      var stream = new FramedStream(schema.policy()).with(ID, schema.format(), schema.text());
      return new Trial(schema, stream, random.nextInt(4) == 0, random);
    }

    byte[] frame() {
      return FramedStream.framed(ID, schema.indexes());
    }

    Event event(byte[] payload) {
      return inHeader
          ? new Event(0, 0, null, payload, List.of(new Event.Header("__value_schema_id", frame())))
          : FramedStream.event(new Encoded().bytes(frame()).bytes(payload).toByteArray());
    }

    byte[] payload(Event event) {
      byte[] value = Objects.requireNonNull(event.value());
      return Arrays.copyOfRange(value, inHeader ? 0 : frame().length, value.length);
    }

    void assertDecodeWithout(Set<String> erased, List<Event> originals, List<Event> events) {
      for (int n = 0; n < events.size(); n++) {
        assertThat(schema.decode(payload(events.get(n))))
            .as(this::toString)
            .isEqualTo(schema.without(payload(originals.get(n)), erased));
      }
    }

    @Override
    public String toString() {
      return schema.text() + "\n" + schema.policy();
    }
  }

  @Property(tries = TRIES, seed = "19", shrinking = ShrinkingMode.OFF)
  void theLivingKeepTheirBytesAndEveryFormDecodes(@ForAll boolean avro, @ForAll long seed) {
    Trial trial = Trial.of(avro, seed);
    FramedStream stream = trial.stream();
    List<Event> originals =
        FramedStream.numbered(
            IntStream.range(0, 16)
                .mapToObj(n -> trial.event(trial.schema().payload(n % 2 == 0)))
                .toList());
    assertThat(stream.scan(originals, Form.PRODUCED).findings()).as(trial::toString).isEmpty();
    List<Event> sealed = stream.seal(originals, Form.PRODUCED);
    assertThat(stream.open(sealed)).isEqualTo(originals);
    assertThat(sealed).as(trial::toString).noneMatch(stream::isMisplaced);
    trial.assertDecodeWithout(Set.copyOf(Ownership.PEOPLE), originals, sealed);

    var people = new ArrayList<>(Ownership.PEOPLE);
    Collections.shuffle(people, trial.random());
    var erased = new HashSet<String>();
    List<Event> scrubbed = originals;
    List<Event> sealedLater = sealed;
    for (String person : people) {
      stream.erase(person);
      erased.add(person);
      List<Event> opened = stream.open(sealed);
      trial.assertDecodeWithout(erased, originals, opened);
      assertThat(stream.mask(originals, Form.PRODUCED)).isEqualTo(opened);
      assertThat(stream.open(stream.seal(originals, Form.PRODUCED))).isEqualTo(opened);
      assertThat(stream.open(sealedLater)).as(trial::toString).isEqualTo(opened);

      scrubbed = stream.mask(scrubbed, Form.MASKED);
      assertThat(scrubbed).as(trial::toString).isEqualTo(opened);
      stream.assertPassesAudit(scrubbed, Form.MASKED, sealed);
      sealedLater = stream.seal(scrubbed, Form.MASKED);
    }
  }

  @Property(tries = TRIES, seed = "19", shrinking = ShrinkingMode.OFF)
  void aLearntShapeSealsAsTheFirstWalkDid(@ForAll boolean avro, @ForAll long seed) {
    Trial trial = Trial.of(avro, seed);
    List<Event> events =
        FramedStream.numbered(
            IntStream.range(0, 61)
                .mapToObj(n -> trial.event(trial.schema().payload(n % 4 == 0)))
                .toList());
    List<Event> first = trial.stream().seal(events, Form.PRODUCED);
    for (int round = 0; round < 3; round++) {
      assertThat(trial.stream().seal(events, Form.PRODUCED)).isEqualTo(first);
    }
  }

  @Property(tries = TRIES, seed = "19", shrinking = ShrinkingMode.OFF)
  void damageIsWhatTheFormatsOwnDecoderRefuses(@ForAll boolean avro, @ForAll long seed) {
    Trial trial = Trial.of(avro, seed);
    for (int n = 0; n < 60; n++) {
      byte[] payload = damage(trial.schema().payload(!avro && n % 2 == 0), trial.random());
      Event event = trial.event(payload);
      Reason flaw = trial.stream().flaw(event);
      boolean decodes = trial.schema().decode(payload) != null;
      if (flaw == null) {
        Event sealed = trial.stream().seal(event);
        assertThat(trial.stream().open(sealed)).isEqualTo(event);
        assertThat(trial.schema().decode(trial.payload(sealed))).as(trial::toString).isNotNull();
      }
      if (flaw != Reason.REPEATED_MEMBER) {
        assertThat(flaw != Reason.MALFORMED_BINARY && flaw != Reason.TOO_COMPLEX)
            .as(() -> trial + HexFormat.of().formatHex(payload) + " " + flaw)
            .isEqualTo(decodes);
      }
    }
  }

  private static byte[] damage(byte[] payload, Random random) {
    int at = 1 + random.nextInt(payload.length - 1);
    switch (random.nextInt(4)) {
      case 0 -> {
        return Arrays.copyOf(payload, at);
      }
      case 1 -> payload[at] = (byte) random.nextInt();
      case 2 -> payload[at] ^= (byte) (1 << random.nextInt(8));
      default -> System.arraycopy(payload, at, payload, at - 1, payload.length - at);
    }
    return payload;
  }
}
