package io.shredlog.formats;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.shredlog.env.Refusal;
import io.shredlog.formats.SchemaCompiler.Reference;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Type;
import io.shredlog.sealing.schema.Type.Absence;
import io.shredlog.sealing.schema.Type.Kind;
import io.shredlog.sealing.schema.Type.Meaning;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns Protobuf's descriptors into a schema. */
final class ProtobufSchemas {
  private final Map<String, Type> messages = new HashMap<>();

  private ProtobufSchemas() {}

  static Schema compile(String text, List<Reference> references) {
    List<Descriptor> declared = ProtoFiles.link(text, references).getMessageTypes();
    if (declared.isEmpty()) {
      // A file of enums is a schema in a registry, for others to import. No event can name it.
      return Schema.protobuf(List.of(new Schema.Message(new Type(Kind.RECORD, ""), List.of())));
    }
    return Schema.protobuf(new ProtobufSchemas().tree(declared));
  }

  /**
   * No event is a map's entry. Serializers differ on whether one counts, however it is declared.
   */
  private List<Schema.Message> tree(List<Descriptor> declared) {
    var listed = new ArrayList<Schema.Message>();
    int implied = 0;
    for (Descriptor message : declared) {
      if (message.getContainingType() != null
          && (message.getOptions().getMapEntry()
              || message.getName().startsWith(ProtoDescriptions.IMPLIED))) {
        implied++;
      } else {
        listed.add(new Schema.Message(message(message), tree(message.getNestedTypes()), implied));
      }
    }
    return listed;
  }

  private Type message(Descriptor descriptor) {
    Type known = messages.get(descriptor.getFullName());
    if (known != null) {
      return known;
    }
    var message = new Type(Kind.RECORD, descriptor.getFullName());
    messages.put(descriptor.getFullName(), message);
    for (FieldDescriptor field : descriptor.getFields()) {
      if (field.getType() != FieldDescriptor.Type.GROUP) {
        message.add(
            new Type.Member(
                field.getName(),
                type(field),
                field.getNumber(),
                absence(field),
                lastChoice(field)));
      }
    }
    return message;
  }

  private static int lastChoice(FieldDescriptor field) {
    return Stream.ofNullable(field.getRealContainingOneof())
        .flatMap(oneof -> oneof.getFields().stream())
        .filter(choice -> choice.getType() != FieldDescriptor.Type.GROUP)
        .mapToInt(FieldDescriptor::getNumber)
        .max()
        .orElse(0);
  }

  private static Absence absence(FieldDescriptor field) {
    if (field.isRequired()) {
      return Absence.INVALID;
    }
    if (field.getRealContainingOneof() != null) {
      return Absence.OTHER_CHOICE;
    }
    return field.hasPresence() ? Absence.NULL : Absence.EMPTY;
  }

  private Type type(FieldDescriptor field) {
    if (field.isMapField()) {
      FieldDescriptor key = field.getMessageType().findFieldByNumber(1);
      FieldDescriptor value = field.getMessageType().findFieldByNumber(2);
      if (key == null || value == null || key.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        throw Refusal.invalid(
            "The map " + field.getFullName() + " needs a scalar key and a value.");
      }
      return Type.map(single(key), single(value));
    }
    return field.isRepeated() ? Type.list(single(field)) : single(field);
  }

  private Type single(FieldDescriptor field) {
    return switch (field.getType()) {
      case MESSAGE -> message(field.getMessageType());
      case ENUM -> enumeration(field.getEnumType());
      case STRING ->
          new Type(Kind.STRING, "")
              .meaning(field.needsUtf8Check() ? Meaning.CHECKED_TEXT : Meaning.PLAIN, 0);
      case BOOL -> new Type(Kind.BOOLEAN, "");
      case SINT32 -> new Type(Kind.ZIGZAG32, "");
      case SINT64 -> new Type(Kind.ZIGZAG64, "");
      default -> new Type(Kind.valueOf(field.getType().name()), "");
    };
  }

  private static Type enumeration(EnumDescriptor descriptor) {
    var symbols = new HashMap<Integer, String>();
    descriptor
        .getValues()
        .forEach(value -> symbols.putIfAbsent(value.getNumber(), value.getName()));
    return Type.enumeration(
        descriptor.getFullName(), symbols, descriptor.getValues().getFirst().getNumber());
  }
}
