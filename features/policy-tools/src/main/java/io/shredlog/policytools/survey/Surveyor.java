package io.shredlog.policytools.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.policytools.survey.Survey.FindingCount;
import io.shredlog.policytools.survey.Survey.Sample;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.SealedPlaces;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.policy.CompiledPolicy;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.FramedJson;
import io.shredlog.sealing.schema.FramedJson.Status;
import io.shredlog.sealing.schema.FramedJson.View;
import io.shredlog.sealing.schema.Schemas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads plaintext events into a {@link Survey}, and dry-runs a policy on them if given one. */
public final class Surveyor {
  private static final int ROWS_BETWEEN_TRIMS = 8192;
  private static final Pattern TYPE_NAME =
      Pattern.compile("[\\p{L}_][\\p{L}\\p{N}_.:/ -]{0,119}|\\d{1,6}");

  private static final View PLAIN = new View(Status.PLAIN, null, "", new byte[0]);

  private record TypePlace(FieldPath path, List<NameTable<Boolean>> steps) {}

  private final Survey survey = Survey.empty();
  private final JsonTape tape = new JsonTape();
  private final JsonTape keyTape = new JsonTape();
  private final SealPlan plan = new SealPlan();
  private final KeyBatch people = new KeyBatch();
  private final List<TypePlace> typePlaces;
  private final @Nullable StreamRules rules;
  private final @Nullable FramedJson framed;
  private final boolean typedBySchema;
  private final RowWriter row;
  private final ShapeWriter shapes;

  /** For each type, the ticket above which a row has no chance of being kept. */
  private final Map<String, Integer> limits = new HashMap<>();

  private int newRows;

  /** For events of which none is assigned. */
  public Surveyor(
      PersonHasher hasher, @Nullable Policy policy, List<FieldPath> typePaths, Schemas schemas) {
    this(hasher, policy, typePaths, schemas, StreamRules.Assigned.NONE);
  }

  /** Sorts events by the policy's types or, with no policy, by the first type's path they have. */
  public Surveyor(
      PersonHasher hasher,
      @Nullable Policy policy,
      List<FieldPath> typePaths,
      Schemas schemas,
      StreamRules.Assigned assigned) {
    this.typePlaces =
        (policy == null ? typePaths : policy.compiled().typePaths())
            .stream().map(path -> new TypePlace(path, path.nameTables())).toList();
    this.rules =
        policy == null
            ? null
            : new StreamRules(policy, hasher, hasher.quarantine("", 0))
                .with(schemas)
                .assigning(assigned);
    this.framed =
        policy == null || policy.readsFraming()
            ? new FramedJson(rules == null ? schemas : rules.schemas())
            : null;
    this.typedBySchema = typePlaces.stream().anyMatch(place -> place.path.equals(FieldPath.SCHEMA));
    this.row = new RowWriter(hasher);
    this.shapes = new ShapeWriter(row, policy);
    shapes.room = Survey.MOST_SHAPES;
  }

  public Survey survey() {
    trimRows();
    survey.trimShapes();
    return survey;
  }

  public void read(EventBatch events, Form form, int partition) {
    if (rules != null) {
      plan.scan(rules, events, form, people.clear());
      plan.unknownSchemas().forEach(id -> survey.addUnknownSchema(id.toString()));
      for (Finding found : plan.findings()) {
        survey.add(
            new FindingCount(
                found.entityType(),
                found.reason(),
                found.withoutSchemaId().path(),
                found.quarantined(),
                1,
                partition,
                found.offset()));
      }
    }
    for (int event = 0; event < events.count(); event++) {
      shapes.planned = rules == null ? SealedPlaces.UNKNOWN : plan.places(event);
      read(events, event, partition);
      if (rules != null && plan.drifted(event)) {
        survey.drifted().merge(plan.type(event), 1L, Long::sum);
      }
    }
  }

  private void read(EventBatch events, int event, int partition) {
    byte[] bytes = events.bytes();
    int length = events.valueLength(event);
    View value = framed == null ? PLAIN : framed.value(events, event);
    JsonTape.Result scan =
        value.status() == Status.DECODED
            ? tape.scan(value.json(), 0, value.json().length)
            : length > 0 ? tape.scan(bytes, events.valueStart(event), length) : null;
    boolean json = scan == JsonTape.Result.VALID || scan == JsonTape.Result.REPEATED_MEMBER;
    String type = typeOf(events, event, json, value.typeName());
    Sample sample = survey.sample(type);
    row.begin();
    readKey(sample.key(), events, event, value.status() != Status.PLAIN);
    for (int header = 0; header < events.headerCount(event); header++) {
      String name = headerName(events, event, header);
      if (!name.startsWith(CompiledPolicy.RESERVED_PREFIX)
          && !(framed != null && FramedJson.ID_HEADERS.contains(name))) {
        int start = events.headerValueStart(event, header);
        shapes.header(
            sample.headers(), name, header, bytes, start, events.headerValueLength(event, header));
      }
    }
    RequiredFields.markCloudEvent(sample.headers(), "ce_");
    sample.value().add(Trait.NAMED_BY_SCHEMA, value.typeName().isEmpty() ? 0 : 1);
    noteIfUnknown(value);
    if (json) {
      shapes.json(sample.value(), tape);
    } else if (length > 0) {
      shapes.notJson(sample.value(), bytes, events.valueStart(event), length);
    }
    Row made =
        row.finish(
            partition,
            events.offset(event),
            rules == null ? OptionalLong.empty() : OptionalLong.of(events.timestamp(event)),
            limits.getOrDefault(type, Integer.MAX_VALUE));
    if (made != null) {
      sample.rows().add(made);
      if (++newRows == ROWS_BETWEEN_TRIMS) {
        trimRows();
      }
    }
  }

  /** A binary key can look framed by chance, so its schema is missed only beside a framed value. */
  private void readKey(FieldSummary shape, EventBatch events, int event, boolean valueIsFramed) {
    View key = framed == null ? PLAIN : framed.key(events, event);
    byte[] decoded = key.status() == Status.DECODED ? asPolicyReads(shape, key.json()) : null;
    if (decoded == null) {
      shapes.key(
          shape,
          events.bytes(),
          events.keyStart(event),
          events.keyLength(event),
          events.keyLength(event));
    } else {
      shapes.key(shape, decoded, 0, decoded.length, events.keyLength(event));
    }
    if (valueIsFramed) {
      noteIfUnknown(key);
    }
  }

  /** A policy decodes a key that is one string or number only if its types come from schemas. */
  private byte @Nullable [] asPolicyReads(FieldSummary shape, byte[] json) {
    if (keyTape.scan(json, 0, json.length) != JsonTape.Result.VALID || keyTape.isContainer(0)) {
      return json;
    }
    shape.add(Trait.FRAMED, 1);
    return typedBySchema ? keyTape.text(0).getBytes(UTF_8) : null;
  }

  /** With a policy, its plan says which schemas matter. */
  private void noteIfUnknown(View view) {
    if (rules == null && view.status() == Status.UNKNOWN_SCHEMA) {
      survey.addUnknownSchema(String.valueOf(view.schemaId()));
    }
  }

  private void trimRows() {
    newRows = 0;
    survey
        .types()
        .forEach(
            (type, sample) ->
                limits.merge(
                    type, RowSample.trim(sample.rows(), survey.cellsOfAType()), Math::min));
  }

  private String typeOf(EventBatch events, int event, boolean json, String schemaName) {
    if (rules != null && !plan.type(event).equals(Policy.UNKNOWN_TYPE)) {
      return plan.type(event);
    }
    for (TypePlace place : typePlaces) {
      String text =
          switch (place.path.area()) {
            case HEADER -> inHeader(events, event, place.path);
            case SCHEMA -> schemaName.isEmpty() ? null : schemaName;
            default -> json ? inJson(place) : null;
          };
      if (text != null) {
        boolean showable = survey.types().containsKey(text) || TYPE_NAME.matcher(text).matches();
        return showable ? text : Policy.UNKNOWN_TYPE;
      }
    }
    if (events.valueLength(event) <= 0) {
      return Policy.NO_VALUE;
    }
    return typePlaces.isEmpty() ? Survey.ONLY_TYPE : Policy.UNKNOWN_TYPE;
  }

  private static @Nullable String inHeader(EventBatch events, int event, FieldPath path) {
    for (int header = events.headerCount(event) - 1; header >= 0; header--) {
      if (headerName(events, event, header).equals(path.steps().getFirst().name())) {
        int length = Math.max(0, events.headerValueLength(event, header));
        return new String(events.bytes(), events.headerValueStart(event, header), length, UTF_8);
      }
    }
    return null;
  }

  private @Nullable String inJson(TypePlace place) {
    int value = tape.find(place.steps);
    return value < 0 || tape.isContainer(value) || tape.isNull(value) ? null : tape.text(value);
  }

  private static String headerName(EventBatch events, int event, int header) {
    return new String(
        events.bytes(),
        events.headerNameStart(event, header),
        events.headerNameLength(event, header),
        UTF_8);
  }
}
