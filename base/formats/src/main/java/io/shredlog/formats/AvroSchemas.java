package io.shredlog.formats;

import io.shredlog.env.Refusal;
import io.shredlog.formats.SchemaCompiler.Reference;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Type;
import io.shredlog.sealing.schema.Type.Kind;
import io.shredlog.sealing.schema.Type.Meaning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.jspecify.annotations.Nullable;

/** Turns what Apache Avro has parsed into the types that scans run on. */
final class AvroSchemas {
  private final Map<String, Type> records = new HashMap<>();

  private AvroSchemas() {}

  static Schema compile(String text, List<Reference> references) {
    return Schema.avro(new AvroSchemas().type(AvroTexts.link(text, references)));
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
