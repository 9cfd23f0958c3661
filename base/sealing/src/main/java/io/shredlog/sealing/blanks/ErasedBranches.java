package io.shredlog.sealing.blanks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Classifier;
import io.shredlog.sealing.ErasedPaths;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.OwnHeaders;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.lending.Lending.Blank;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.schema.Framing;
import io.shredlog.sealing.schema.Payload;
import io.shredlog.sealing.schema.Schemas;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an erased value of an Avro union of types its own branch back. Release 0.2.0 stored the
 * shortest branch as its placeholder, and the right one as its entity type.
 */
public final class ErasedBranches {
  /** Only a value's shortest branch can need mending. */
  private static final int LONGEST_BLANK_BYTES = 64 << 10;

  /** Boolean keys need only their schema. */
  private static final String OF_A_DELETED_STREAM = "{version: 2, entities: {any: {clear: [$]}}}";

  private static final HexFormat HEX = HexFormat.of();

  private final StreamRules rules;
  private final Classifier classifier;
  private final JsonTape spare = new JsonTape();

  private ErasedBranches(StreamRules rules) {
    this.rules = rules;
    this.classifier = new Classifier(rules);
  }

  /**
   * If any of some opened events needs it, appends them all, mended, and returns true.
   *
   * @param storedTypes gives the entity type that each was stored with
   */
  public static boolean mend(
      StreamRules rules, EventBatch opened, IntFunction<String> storedTypes, EventBatch out) {
    ErasedBranches mender = null;
    int copied = 0;
    for (int event = 0; event < opened.count(); event++) {
      int headers = OwnHeaders.producerHeaders(opened, event, Form.MASKED);
      if (headers == opened.headerCount(event)) {
        continue;
      }
      mender = mender != null ? mender : new ErasedBranches(rules);
      Event mended = mender.mended(opened, event, headers, storedTypes.apply(event));
      if (mended != null) {
        copy(opened, copied, event, out);
        out.add(mended);
        copied = event + 1;
      }
    }
    if (copied > 0) {
      copy(opened, copied, opened.count(), out);
    }
    return copied > 0;
  }

  /** By event, the framed values that are wholly gone. It needs no policy and no schema. */
  public static Map<Integer, Blank> blanksIn(EventBatch opened, IntFunction<String> storedTypes) {
    var blanks = new HashMap<Integer, Blank>();
    var value = new Payload(Schemas.NONE, false);
    var spare = new JsonTape();
    for (int event = 0; event < opened.count(); event++) {
      int headers = OwnHeaders.producerHeaders(opened, event, Form.MASKED);
      if (headers == opened.headerCount(event)) {
        continue;
      }
      value.locate(opened, event);
      if (value.encoding() != Payload.Encoding.PLAIN
          && opened.valueLength(event) <= LONGEST_BLANK_BYTES
          && isWhollyGone(opened, event, spare)) {
        blanks.put(event, blankOf(opened.event(event), false, storedTypes.apply(event), null));
      }
    }
    return blanks;
  }

  static Blank blankOf(Event event, boolean inKey, String type, @Nullable String erasedPaths) {
    String header =
        event.headers().reversed().stream()
            .filter(one -> one.name().equals(Framing.headerName(inKey)))
            .flatMap(one -> Stream.ofNullable(one.value()))
            .findFirst()
            .map(HEX::formatHex)
            .orElse(null);
    byte[] bytes = Objects.requireNonNull(inKey ? event.key() : event.value());
    return new Blank(type, HEX.formatHex(bytes), header, erasedPaths, inKey ? true : null);
  }

  /**
   * What an open consumer gets for a key or value that was stored so. A kept record doesn't say
   * which stream it is from, so all the policies that have its type must agree.
   *
   * @throws IllegalArgumentException if it is not in hexadecimal
   */
  public static Blank mend(
      List<Policy> policies, PersonHasher hasher, Schemas schemas, Blank stored) {
    List<Policy> fitting =
        policies.stream()
            .filter(policy -> policy.readsFraming() && policy.types().contains(stored.type()))
            .toList();
    List<Blank> answers =
        (fitting.isEmpty() ? List.of(Policy.parse(OF_A_DELETED_STREAM)) : fitting)
            .stream()
                .map(policy -> new StreamRules(policy, hasher, hasher.quarantine("", 0)))
                .map(rules -> mend(rules.with(schemas), stored))
                .distinct()
                .toList();
    return answers.size() == 1 ? answers.getFirst() : stored;
  }

  /** The same, for a stream with those rules. */
  public static Blank mend(StreamRules rules, Blank stored) {
    boolean inKey = Boolean.TRUE.equals(stored.ofKey());
    byte[] bytes = HEX.parseHex(stored.value());
    var headers = new ArrayList<Event.Header>();
    if (stored.schemaHeader() != null) {
      headers.add(new Event.Header(Framing.headerName(inKey), HEX.parseHex(stored.schemaHeader())));
    }
    String paths = Objects.requireNonNullElse(stored.erasedPaths(), "[\"$\"]");
    headers.add(new Event.Header(new String(OwnHeaders.ERASED, UTF_8), paths.getBytes(UTF_8)));
    var one =
        EventBatch.of(
            List.of(new Event(0, 0, inKey ? bytes : null, inKey ? null : bytes, headers)));
    var mended = new EventBatch();
    boolean changed =
        stored.erasedPaths() != null
            ? DecodableBlanks.mend(one, () -> rules, mended)
            : rules.policy().compiled().typedBySchema()
                && mend(rules, one, _ -> stored.type(), mended);
    return changed ? blankOf(mended.event(0), inKey, stored.type(), null) : stored;
  }

  static void copy(EventBatch events, int from, int to, EventBatch out) {
    for (int event = from; event < to; event++) {
      out.add(events, event);
    }
  }

  private @Nullable Event mended(EventBatch events, int event, int headers, String storedType) {
    Payload value = classifier.value;
    value.locate(events, event);
    Entity stored = rules.policy().compiled().byName().get(storedType);
    if (stored == null || !value.isUnion() || !isWhollyGone(events, event, spare)) {
      return null;
    }
    // Another place may have given the type, and the branch is then none of its business.
    boolean readsRightly =
        classifier.classify(events, event, headers, true).name().equals(storedType);
    byte[] blank = readsRightly ? null : value.blankOfBranch(storedType);
    if (blank == null) {
      return null;
    }
    int framing = value.start() - events.valueStart(event);
    byte[] bytes =
        ByteBuffer.allocate(framing + blank.length)
            .put(events.bytes(), events.valueStart(event), framing)
            .put(blank)
            .array();
    Event old = events.event(event);
    return new Event(old.offset(), old.timestamp(), old.key(), bytes, old.headers());
  }

  private static boolean isWhollyGone(EventBatch events, int event, JsonTape spare) {
    return ErasedPaths.goneFrom(events, event, spare).contains("$");
  }
}
