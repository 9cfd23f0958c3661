package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.LinkRule;
import io.shredlog.sealing.policy.PersonRule;
import io.shredlog.sealing.schema.BinaryTape;
import io.shredlog.sealing.schema.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the links in events that have been opened: a person's id, and another that the policy says
 * is theirs too. Each id is spelt as it would be if it named someone. Used by one thread at a time.
 */
public final class LinkReader {
  /** Takes one link. */
  public interface Links {
    void add(LinkRule rule, PersonId person, PersonId other);
  }

  private record Source(
      FieldPath path,
      List<NameTable<Boolean>> steps,
      String idPrefix,
      PersonRule.@Nullable Binary as,
      int dropLast) {
    Source(FieldPath path, String idPrefix, PersonRule.@Nullable Binary as, int dropLast) {
      this(path, path.nameTables(), idPrefix, as, dropLast);
    }
  }

  private record Ends(LinkRule rule, List<Source> person, Source other) {}

  private final Map<String, List<Ends>> byType = new HashMap<>();
  private final IdReader ids;
  private final Payload key;
  private final Payload value;
  private final boolean decodesKey;
  private final JsonTape spare = new JsonTape();
  private final List<PersonId> found = new ArrayList<>();

  private EventBatch events = new EventBatch();
  private int event;
  private int headers;
  private @Nullable ErasedPaths gone;

  /** Which of the event's key and value was last scanned, and what came of it. */
  private @Nullable Payload scanned;

  private @Nullable Document document;

  public LinkReader(StreamRules rules) {
    ids = new IdReader(rules, new EventLives(rules.erasureEntries()));
    key = rules.payload(true);
    value = rules.payload(false);
    decodesKey = rules.policy().compiled().typedBySchema();
    rules
        .policy()
        .links()
        .forEach((type, links) -> byType.put(type, links.stream().map(LinkReader::ends).toList()));
  }

  private static Ends ends(LinkRule rule) {
    PersonRule person = rule.person();
    return new Ends(
        rule,
        person.ids().stream()
            .map(id -> new Source(id, person.idPrefix(), person.as(), person.dropLast()))
            .toList(),
        new Source(rule.id(), rule.idPrefix(), null, 0));
  }

  /** Gives the links of a sound event of that type. One with an end that is erased is none. */
  public void read(EventBatch opened, int number, String type, Links links) {
    List<Ends> declared = byType.get(type);
    if (declared == null) {
      return;
    }
    events = opened;
    event = number;
    scanned = null;
    headers = OwnHeaders.producerHeaders(events, event, Form.MASKED);
    gone = headers == events.headerCount(event) ? null : ErasedPaths.goneFrom(events, event, spare);
    for (Ends ends : declared) {
      found.clear();
      for (int rank = 0; rank < ends.person.size() && found.isEmpty(); rank++) {
        find(ends.person.get(rank), false);
      }
      if (!found.isEmpty()) {
        PersonId person = found.getLast();
        found.clear();
        find(ends.other, true);
        found.forEach(other -> links.add(ends.rule, person, other));
      }
    }
  }

  private void find(Source source, boolean takesList) {
    switch (source.path.area()) {
      case HEADER -> findInHeaders(source);
      case KEY -> findInKey(source);
      default -> {
        Document root = scan(source.path.area() == FieldPath.Area.JSON ? value : key);
        if (root != null) {
          descend(source, root, 0, 0, takesList);
        }
      }
    }
  }

  private void findInHeaders(Source source) {
    for (int header = 0; header < headers; header++) {
      int name = events.headerNameStart(event, header);
      if (source.steps.getFirst().get(events.bytes(), name, events.headerNameLength(event, header))
          != null) {
        takeBytes(
            source,
            events.headerValueStart(event, header),
            events.headerValueLength(event, header));
      }
    }
  }

  private void findInKey(Source source) {
    Document decoded = decodesKey && source.as == null ? scan(key) : null;
    if (decoded != null
        && key.encoding() != Payload.Encoding.PLAIN
        && !decoded.tape().isContainer(0)) {
      take(source, ids.read(decoded, 0));
    } else {
      takeBytes(source, events.keyStart(event), events.keyLength(event) - source.dropLast);
    }
  }

  private @Nullable Document scan(Payload payload) {
    if (!payload.equals(scanned)) {
      scanned = payload;
      payload.locate(events, event);
      boolean isSound =
          payload.isPresent() && payload.isOnTape(payload.scan(events.bytes(), gone != null));
      document = isSound ? payload.document() : null;
      // An erased Avro or Protobuf value is a blank, such as 0, which would pass for an id.
      if (gone != null && document != null && document.tape() instanceof BinaryTape tape) {
        gone.markGone(tape, 0, payload.equals(key) ? FieldPath.KEY_ROOT : "$");
      }
    }
    return document;
  }

  private void descend(Source source, Document in, int at, int depth, boolean takesList) {
    Tape tape = in.tape();
    if (tape.isNull(at) || (tape instanceof BinaryTape binary && binary.isOverridden(at))) {
      return;
    }
    FieldPath.Step step = depth < source.steps.size() ? source.path.steps().get(depth) : null;
    if (step == null && !tape.isContainer(at)) {
      take(
          source,
          tape instanceof BinaryTape binary
              ? ids.readValue(binary, at, source.as)
              : ids.read(in, at));
    } else if (step == null ? takesList && !tape.isObject(at) : step.isAny()) {
      for (int child = at + 1; child < tape.after(at); child = tape.after(child)) {
        descend(source, in, child, depth + 1, step != null);
      }
    } else if (step != null && step.inside()) {
      if (tape.canHoldJson(at) && Classifier.isOnTape(in.scanInside(at))) {
        descend(source, in.inner(), 0, depth + 1, takesList);
      }
    } else if (step != null) {
      int member = tape.member(at, source.steps.get(depth));
      if (member >= 0) {
        descend(source, in, member, depth + 1, takesList);
      }
    }
  }

  private void takeBytes(Source source, int start, int length) {
    take(source, length > 0 && ids.readBytes(events.bytes(), start, length, source.as));
  }

  private void take(Source source, boolean wasRead) {
    if (wasRead && !ids.namesNobody()) {
      found.add(new PersonId(source.idPrefix + ids.decoded()));
    }
  }
}
