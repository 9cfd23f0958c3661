package io.shredlog.formats;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.shredlog.env.Refusal;
import io.shredlog.formats.SchemaCompiler.Reference;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Type;
import io.shredlog.sealing.schema.Type.Kind;
import io.shredlog.sealing.schema.Type.Meaning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema.Parser;
import org.jspecify.annotations.Nullable;

/** Reads Avro schemas with Apache Avro. */
final class AvroSchemas {
  private final Map<String, Type> records = new HashMap<>();

  private AvroSchemas() {}

  static Schema compile(String text, List<Reference> references) {
    return Schema.avro(new AvroSchemas().type(parse(text, named(references))));
  }

  /** Parses each reference once those that it uses have been. */
  private static List<org.apache.avro.Schema> named(List<Reference> references) {
    var known = new LinkedHashSet<org.apache.avro.Schema>();
    var left = new ArrayList<>(references.stream().distinct().toList());
    for (int failed = 0; !left.isEmpty(); ) {
      Reference next = left.removeFirst();
      try {
        addNamed(parse(next.text(), List.copyOf(known)), known);
        failed = 0;
      } catch (Refusal refusal) {
        left.add(next);
        if (++failed == left.size()) {
          throw Refusal.invalid("In the reference " + next.name() + ": " + refusal.getMessage());
        }
      }
    }
    return List.copyOf(known);
  }

  /** A registry lets a schema use every type that a reference defines, however deep in it. */
  private static void addNamed(org.apache.avro.Schema avro, Set<org.apache.avro.Schema> known) {
    switch (avro.getType()) {
      case RECORD -> {
        if (known.add(avro)) {
          avro.getFields().forEach(field -> addNamed(field.schema(), known));
        }
      }
      case ENUM, FIXED -> known.add(avro);
      case UNION -> avro.getTypes().forEach(branch -> addNamed(branch, known));
      case ARRAY -> addNamed(avro.getElementType(), known);
      case MAP -> addNamed(avro.getValueType(), known);
      default -> {}
    }
  }

  /** As lenient as a registry is with names and defaults, which change no encoding. */
  private static org.apache.avro.Schema parse(String text, List<org.apache.avro.Schema> known) {
    try {
      return new Parser(NameValidator.NO_VALIDATION)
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

  private Type type(org.apache.avro.Schema avro) {
    String name = avro.getFullName();
    return switch (avro.getType()) {
      case NULL -> new Type(Kind.NULL, name);
      case BOOLEAN -> new Type(Kind.BOOLEAN, name);
      case INT -> new Type(Kind.ZIGZAG32, name);
      case LONG -> new Type(Kind.ZIGZAG64, name);
      case FLOAT -> new Type(Kind.FLOAT, name);
      case DOUBLE -> new Type(Kind.DOUBLE, name);
      case STRING -> withMeaning(new Type(Kind.STRING, name), avro.getLogicalType());
      case BYTES -> withMeaning(new Type(Kind.BYTES, name), avro.getLogicalType());
      case FIXED -> withMeaning(Type.fixed(name, avro.getFixedSize()), avro.getLogicalType());
      case ENUM -> enumeration(avro);
      case ARRAY -> Type.list(type(avro.getElementType()));
      case MAP -> Type.map(new Type(Kind.STRING, "string"), type(avro.getValueType()));
      case UNION -> Type.union(avro.getTypes().stream().map(this::type).toList());
      case RECORD -> record(avro);
    };
  }

  private Type record(org.apache.avro.Schema avro) {
    Type known = records.get(avro.getFullName());
    if (known != null) {
      return known;
    }
    var record = new Type(Kind.RECORD, avro.getFullName());
    records.put(avro.getFullName(), record);
    avro.getFields()
        .forEach(field -> record.add(new Type.Member(field.name(), type(field.schema()))));
    return record;
  }

  private static Type enumeration(org.apache.avro.Schema avro) {
    List<String> symbols = avro.getEnumSymbols();
    if (symbols.isEmpty()) {
      throw Refusal.invalid("The enum " + avro.getFullName() + " has no symbols.");
    }
    return Type.enumeration(
        avro.getFullName(),
        IntStream.range(0, symbols.size()).boxed().collect(Collectors.toMap(n -> n, symbols::get)),
        avro.getEnumDefault() == null ? 0 : avro.getEnumOrdinal(avro.getEnumDefault()));
  }

  private static Type withMeaning(Type type, @Nullable LogicalType logical) {
    return switch (logical) {
      case LogicalTypes.Decimal decimal -> type.meaning(Meaning.DECIMAL, decimal.getScale());
      case LogicalTypes.BigDecimal _ -> type.meaning(Meaning.BIG_DECIMAL, 0);
      case LogicalTypes.Uuid _ -> type.meaning(Meaning.UUID, 0);
      case null, default -> type;
    };
  }
}
