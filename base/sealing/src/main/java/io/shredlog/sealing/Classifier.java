package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.json.Document;
import io.shredlog.sealing.json.JsonDocument;
import io.shredlog.sealing.json.JsonRepair;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.json.Skeletons;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.policy.FieldPath.Area;
import io.shredlog.sealing.schema.Payload;
import io.shredlog.sealing.schema.SchemaId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a plaintext event's entity, and reads its value if paths lead into that: JSON as a known
 * shape if it can, and otherwise onto the tape.
 */
public final class Classifier {
  /** Learning a shape costs several scans, and some streams never repeat one. */
  private static final int SCANS_A_LESSON = 64;

  // While searches for a shape cost more than they save, only a few are made.
  private static final int MISSES_A_HIT_REPAYS = 2;
  private static final int MOST_CREDIT = 32;
  private static final int SCANS_A_DOUBTFUL_SEARCH = 8;

  /**
   * A place where the type may be.
   *
   * @param shaped whether a value's skeleton settles what is there
   */
  private record Source(FieldPath path, List<NameTable<Boolean>> steps, boolean shaped) {}

  /** A scalar, and the document that it is in. */
  private record Located(Document document, int value) {
    int start() {
      return document.tape().start(value);
    }
  }

  public final Payload value;
  final Skeletons.Fit fit = new Skeletons.Fit();

  /** How the scan of the last event's value ended, or null if it needed no scan. */
  JsonTape.@Nullable Result result;

  /** The last event's shape, if it is a known one. The tape then holds nothing of the event. */
  @Nullable SkeletonPlan shape;

  /** The type of the last event, if it had no value. Its entity may still be no_value. */
  @Nullable String typeWithoutValue;

  /** Where in the record the type that the policy takes starts, or -1. */
  int typeStart;

  /** A schema that was needed to read the last event, and is not held. */
  @Nullable SchemaId unknownSchema;

  private final Policy source;
  private final CompiledPolicy policy;
  private final Source[] sources;
  private final Source[] headerSources;
  private final Entity unlisted;
  private final Skeletons<SkeletonPlan> untyped;
  private final Payload key;

  // Where a shape of the last event would be kept, if anywhere, and the scalar that it must keep.
  private @Nullable Skeletons<SkeletonPlan> shapes;
  private int typeValue;
  private int scans;
  private int credit = MOST_CREDIT;

  /** The key is scanned as the walk will scan it, so that its values have the same numbers. */
  private boolean listsNulls;

  // The value that the type was last read from, if it was read from one.
  private @Nullable Tape typeTape;
  private int typeInTape;

  public Classifier(StreamRules rules) {
    this.source = rules.policy();
    this.value = rules.payload(false);
    this.key = rules.payload(true);
    this.policy = source.compiled();
    this.untyped = source.shapesOf(policy.unknown());
    Entity any = policy.byName().get(Policy.ANY_TYPE);
    this.unlisted = any != null ? any : policy.unknown();
    FieldPath first =
        policy.typePaths().stream()
            .filter(path -> path.area() == Area.JSON)
            .findFirst()
            .orElse(null);
    this.sources =
        policy.typePaths().stream()
            .map(
                path ->
                    new Source(
                        path,
                        path.nameTables(),
                        path.equals(first) && !path.steps().contains(FieldPath.Step.INSIDE)))
            .toArray(Source[]::new);
    this.headerSources =
        Arrays.stream(sources)
            .filter(where -> where.path().area() == Area.HEADER)
            .toArray(Source[]::new);
  }

  /** With {@code needsTape}, even a known shape is scanned. */
  public Entity classify(EventBatch events, int event, int producerHeaders, boolean needsTape) {
    result = null;
    unknownSchema = null;
    shape = null;
    shapes = null;
    typeWithoutValue = null;
    typeStart = -1;
    typeValue = -1;
    typeInTape = -1;
    listsNulls = needsTape;
    value.locate(events, event);
    if (!value.isPresent()) {
      return withoutValue(events, event, producerHeaders);
    }
    Entity entity = named(events, event, producerHeaders, needsTape);
    if (entity == null) {
      entity =
          sources.length == 0
              ? policy.declared().getFirst()
              : result == null || scanned() ? unlisted : policy.unknown();
      // Another document of this skeleton could have a type where this one has a null.
      shapes = null;
    }
    if (entity.json() && result == null && shape == null) {
      read(source.shapesOf(entity), events, needsTape);
    }
    return entity;
  }

  private Entity withoutValue(EventBatch events, int event, int producerHeaders) {
    int mark = OwnHeaders.find(events, event, producerHeaders, OwnHeaders.TYPE);
    Entity named = named(events, event, producerHeaders, true);
    Entity entity = named == null || !isListed(named) ? policy.noValue() : named;
    if (mark >= 0) {
      Entity marked = listedIn(events, event, mark);
      entity = marked == null ? policy.unknown() : marked;
    }
    typeWithoutValue = entity.name();
    return mark < 0 && policy.version() == 1 && policy.listsNoValue() ? policy.noValue() : entity;
  }

  /** The entity of the first type that is present, or null if none is. */
  private @Nullable Entity named(EventBatch events, int event, int headers, boolean needsTape) {
    for (Source where : sources) {
      Entity entity =
          switch (where.path().area()) {
            case HEADER -> inHeader(where, events, event, headers);
            case KEY_JSON -> inKey(where, events, event);
            case SCHEMA -> inSchema(events, needsTape);
            default -> inValue(where, events, needsTape);
          };
      if (entity != null) {
        return entity;
      }
      shapes = null;
    }
    return null;
  }

  private @Nullable Entity inHeader(Source where, EventBatch events, int event, int headers) {
    for (int header = headers - 1; header >= 0; header--) {
      if (isNamed(where, events, event, header)) {
        return events.headerValueLength(event, header) <= 0
            ? null
            : take(listedIn(events, event, header), events.headerValueStart(event, header));
      }
    }
    return null;
  }

  private @Nullable Entity inKey(Source where, EventBatch events, int event) {
    key.locate(events, event);
    if (key.encoding() == Payload.Encoding.UNKNOWN_SCHEMA) {
      unknownSchema = key.schemaId();
    }
    return key.isPresent() && key.isOnTape(key.scan(events.bytes(), listsNulls))
        ? inDocument(where, key.document())
        : null;
  }

  private @Nullable Entity inSchema(EventBatch events, boolean needsTape) {
    if (result == null && !value.isJson()) {
      read(null, events, needsTape);
    }
    if (!(value.encoding() == Payload.Encoding.JSON || (!value.isJson() && scanned()))) {
      return null;
    }
    return value.typeName().isEmpty() ? null : take(value.byTypeName(policy.byName()), -1);
  }

  private @Nullable Entity inValue(Source where, EventBatch events, boolean needsTape) {
    if (result == null && value.isPresent()) {
      read(where.shaped() ? untyped : null, events, needsTape);
    }
    if (shape != null) {
      return shape.entity();
    }
    return scanned() ? inDocument(where, value.document()) : null;
  }

  private @Nullable Entity inDocument(Source where, Document root) {
    Located type = locate(where, root);
    if (type == null) {
      return null;
    }
    typeValue = where.shaped() ? type.value() : -1;
    Document document = type.document();
    typeTape = document.tape();
    typeInTape = type.value();
    return take(
        document.tape().byText(type.value(), policy.byName()), document.inRecord(type.start()));
  }

  private static @Nullable Located locate(Source where, Document root) {
    Document document = root;
    int at = 0;
    for (int step = 0; step < where.steps().size() && at >= 0; step++) {
      if (where.path().steps().get(step).inside()) {
        at = document.tape().canHoldJson(at) && isOnTape(document.scanInside(at)) ? 0 : -1;
        document = document.inner();
      } else {
        at = document.tape().member(at, where.steps().get(step));
      }
    }
    boolean present = at >= 0 && !document.tape().isContainer(at) && !document.tape().isNull(at);
    return present ? new Located(document, at) : null;
  }

  private Entity take(@Nullable Entity listed, int start) {
    Entity entity = listed != null ? listed : unlisted;
    typeStart = isListed(entity) ? start : -1;
    return entity;
  }

  private static boolean isListed(Entity entity) {
    return !entity.name().equals(Policy.UNKNOWN_TYPE);
  }

  /**
   * The entities that an event may be, given what was rebuilt of its value: the one that its type
   * names or, if that can't be read, all of them.
   */
  List<Entity> candidates(JsonDocument rebuilt) {
    for (Source where : sources) {
      Located type = where.path().area() == Area.JSON ? locate(where, rebuilt) : null;
      if (type != null && type.document().bytes()[type.start()] != JsonRepair.UNREADABLE) {
        Entity listed = type.document().tape().byText(type.value(), policy.byName());
        return List.of(listed != null ? listed : unlisted);
      }
    }
    return policy.declared();
  }

  /** Whether a document gives a type twice, as two events do that were spliced together. */
  boolean repeatsType(JsonTape tape) {
    for (Source where : sources) {
      int types = 0;
      for (int member = 1; where.path().area() == Area.JSON && member < tape.count(); member++) {
        if (tape.isMember(member)
            && tape.byName(member, where.steps().getLast()) != null
            && !tape.isContainer(member)
            && (tape.byText(member, policy.byName()) != null
                || (where.steps().size() == 1 && tape.parent(member) == 0))
            && ++types == 2) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Which value of the last event's binary key or value has the type that the policy takes, or -1.
   */
  int typeIn(boolean inKey) {
    Payload payload = inKey ? key : value;
    return typeStart >= 0 && typeInTape >= 0 && payload.document().tape().equals(typeTape)
        ? typeInTape
        : -1;
  }

  /** Whether the value on the tape is one to learn from. If so the fit has cut it. */
  boolean beginLesson(Entity entity) {
    if (result != JsonTape.Result.VALID
        || shapes == null
        || value.json.tape.count() > Skeletons.MOST_VALUES
        || !isListed(entity)
        || scans++ % SCANS_A_LESSON != 0) {
      return false;
    }
    fit.cut(value.json.tape, value.start(), typeValue);
    return true;
  }

  /** Ends a lesson, for everyone who uses the policy. */
  void learn(byte[] bytes, SkeletonPlan learnt) {
    if (shapes != null) {
      shapes.put(bytes, value.start() + value.length(), fit, learnt);
    }
  }

  /** Whether the last event's value is on its tape. */
  boolean scanned() {
    return value.isOnTape(result);
  }

  static boolean isOnTape(JsonTape.@Nullable Result result) {
    return result == JsonTape.Result.VALID || result == JsonTape.Result.REPEATED_MEMBER;
  }

  /** Whether the header is one for the type, and holds the event's or one from the policy. */
  boolean holdsKnownType(EventBatch events, int event, int header) {
    return isTypeHeader(events, event, header)
        && (listedIn(events, event, header) != null
            || events.headerValueStart(event, header) == typeStart);
  }

  boolean isTypeHeader(EventBatch events, int event, int header) {
    for (Source where : headerSources) {
      if (isNamed(where, events, event, header)) {
        return true;
      }
    }
    return false;
  }

  /** Lets go of what an unusually large event needed. */
  void release() {
    value.release();
    key.release();
  }

  private static boolean isNamed(Source where, EventBatch events, int event, int header) {
    int start = events.headerNameStart(event, header);
    int length = events.headerNameLength(event, header);
    return where.steps().getFirst().get(events.bytes(), start, length) != null;
  }

  private void read(@Nullable Skeletons<SkeletonPlan> known, EventBatch events, boolean needsTape) {
    if (!value.isJson()) {
      result = value.scan(events.bytes(), needsTape);
      if (value.encoding() == Payload.Encoding.UNKNOWN_SCHEMA) {
        unknownSchema = value.schemaId();
      }
      return;
    }
    shape = null;
    if (!needsTape && known != null && (credit > 0 || scans % SCANS_A_DOUBTFUL_SEARCH == 0)) {
      shape = known.find(events.bytes(), value.start(), value.length(), fit);
      credit =
          Math.clamp(
              credit + (shape != null ? MISSES_A_HIT_REPAYS : -1L), -MOST_CREDIT, MOST_CREDIT);
    }
    if (shape == null) {
      shapes = known;
      result = value.scan(events.bytes(), needsTape);
    }
  }

  private @Nullable Entity listedIn(EventBatch events, int event, int header) {
    int length = Math.max(0, events.headerValueLength(event, header));
    return policy.byName().get(events.bytes(), events.headerValueStart(event, header), length);
  }
}
