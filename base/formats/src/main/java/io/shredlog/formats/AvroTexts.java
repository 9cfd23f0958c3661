package io.shredlog.formats;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.shredlog.env.Refusal;
import io.shredlog.formats.SchemaCompiler.Reference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/** Parses an Avro schema and its references with Apache Avro. */
final class AvroTexts {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_JAVA_COMMENTS).build();
  private static final Set<String> NAMED = Set.of("record", "error", "enum", "fixed");

  private AvroTexts() {}

  /** Whatever can be read with each reference as one type is, since 0.2.0 holds it as that. */
  static Schema link(String text, List<Reference> references) {
    try {
      var known = new ArrayList<Schema>();
      inTurn(references, reference -> known.add(parse(reference, known)));
      return parse(text, known);
    } catch (Refusal _) {
      return linkDeeply(text, references);
    }
  }

  /**
   * A registry lets a schema use every type that a reference defines, however deep in it. Of two
   * references by one name it takes the first.
   */
  private static Schema linkDeeply(String text, List<Reference> references) {
    var firsts = new LinkedHashMap<String, Reference>();
    references.forEach(reference -> firsts.putIfAbsent(reference.name(), reference));
    var known = new LinkedHashMap<String, Schema>();
    inTurn(firsts.values(), reference -> addNamed(parseBeside(reference, known), known));
    return parseBeside(text, known);
  }

  /** Takes each reference's text once those that it uses have been. */
  private static void inTurn(Collection<Reference> references, Consumer<String> take) {
    var left = new ArrayList<>(references.stream().distinct().toList());
    for (int failed = 0; !left.isEmpty(); ) {
      Reference next = left.removeFirst();
      try {
        take.accept(next.text());
        failed = 0;
      } catch (Refusal refusal) {
        left.add(next);
        if (++failed == left.size()) {
          throw Refusal.invalid("In the reference " + next.name() + ": " + refusal.getMessage());
        }
      }
    }
  }

  private static void addNamed(Schema avro, Map<String, Schema> known) {
    switch (avro.getType()) {
      case RECORD -> {
        if (known.putIfAbsent(avro.getFullName(), avro) == null) {
          avro.getFields().forEach(field -> addNamed(field.schema(), known));
        }
      }
      case ENUM, FIXED -> known.putIfAbsent(avro.getFullName(), avro);
      case UNION -> avro.getTypes().forEach(branch -> addNamed(branch, known));
      case ARRAY -> addNamed(avro.getElementType(), known);
      case MAP -> addNamed(avro.getValueType(), known);
      default -> {}
    }
  }

  /** Avro refuses a known type's definition if it differs even in a property, so it isn't told. */
  private static Schema parseBeside(String text, Map<String, Schema> known) {
    var defined = new HashSet<String>();
    try {
      addDefined(JSON.readTree(text), "", defined);
    } catch (JsonProcessingException _) {
      return parse(text, List.of());
    }
    return parse(
        text,
        known.values().stream().filter(type -> !defined.contains(type.getFullName())).toList());
  }

  private static void addDefined(JsonNode type, String namespace, Set<String> defined) {
    if (type.isArray()) {
      type.forEach(branch -> addDefined(branch, namespace, defined));
    } else if (NAMED.contains(type.path("type").asText())) {
      String name = type.path("name").asText();
      String space = type.path("namespace").asText(namespace);
      String full = name.contains(".") || space.isEmpty() ? name : space + "." + name;
      defined.add(full);
      String inside = full.substring(0, Math.max(0, full.lastIndexOf('.')));
      type.path("fields").forEach(field -> addDefined(field.path("type"), inside, defined));
    } else if (type.isObject()) {
      addDefined(type.path("items"), namespace, defined);
      addDefined(type.path("values"), namespace, defined);
    }
  }

  /** As lenient as a registry is with names and defaults, which change no encoding. */
  private static Schema parse(String text, List<Schema> known) {
    try {
      return new Schema.Parser(NameValidator.NO_VALIDATION)
          .setValidateDefaults(false)
          .addTypes(known)
          .parse(text);
    } catch (AvroRuntimeException | IllegalArgumentException | NullPointerException e) {
      // Avro reports a name that is never defined with the last of these.
      throw Refusal.invalid("This Avro schema can't be read: " + fault(e));
    }
  }

  private static String fault(RuntimeException failure) {
    return failure.getCause() instanceof JsonProcessingException json && json.getLocation() != null
        ? "it is not valid JSON at line " + json.getLocation().getLineNr() + "."
        : String.valueOf(failure.getMessage());
  }
}
