package io.shredlog.formats;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto.Label;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Describes a parsed .proto file to protobuf-java, as far as its messages' encoding goes. Groups
 * and extensions are left out, so they read as unknown fields.
 */
final class ProtoDescriptions {
  /**
   * Starts the name of a nested type that the text doesn't declare as a message: a map's entry, or
   * a group. Serializers differ on whether those count in a message's index.
   */
  static final String IMPLIED = "_entry_";

  private final boolean proto3;

  private ProtoDescriptions(boolean proto3) {
    this.proto3 = proto3;
  }

  static FileDescriptorProto of(ProtoFileElement file) {
    var describer = new ProtoDescriptions(file.getSyntax() == Syntax.PROTO_3);
    return FileDescriptorProto.newBuilder()
        .addAllDependency(file.getPublicImports())
        .addAllPublicDependency(IntStream.range(0, file.getPublicImports().size()).boxed().toList())
        .addAllDependency(file.getImports())
        .addAllDependency(file.getWeakImports())
        .setSyntax(describer.proto3 ? "proto3" : "proto2")
        .setPackage(Objects.requireNonNullElse(file.getPackageName(), ""))
        .addAllMessageType(describer.messages(file.getTypes()))
        .addAllEnumType(enums(file.getTypes()))
        .build();
  }

  private List<DescriptorProto> messages(List<TypeElement> types) {
    return only(MessageElement.class, types).map(this::message).toList();
  }

  private static List<EnumDescriptorProto> enums(List<TypeElement> types) {
    return only(EnumElement.class, types).map(ProtoDescriptions::enumeration).toList();
  }

  private static <T> Stream<T> only(Class<T> kind, List<TypeElement> types) {
    return types.stream().filter(kind::isInstance).map(kind::cast);
  }

  private static EnumDescriptorProto enumeration(EnumElement element) {
    var described = EnumDescriptorProto.newBuilder().setName(element.getName());
    element
        .getConstants()
        .forEach(
            value ->
                described.addValueBuilder().setName(value.getName()).setNumber(value.getTag()));
    return described.build();
  }

  private DescriptorProto message(MessageElement element) {
    var message =
        DescriptorProto.newBuilder()
            .setName(element.getName())
            .addAllNestedType(nestedTypes(element))
            .addAllEnumType(enums(element.getNestedTypes()));
    if (element.getOptions().stream()
        .anyMatch(
            option -> option.getName().equals("map_entry") && "true".equals(option.getValue()))) {
      message.getOptionsBuilder().setMapEntry(true);
    }
    for (OneOfElement oneOf : element.getOneOfs()) {
      for (FieldElement field : oneOf.getFields()) {
        message.addField(field(field).setOneofIndex(message.getOneofDeclCount()));
      }
      message.addOneofDeclBuilder().setName(oneOf.getName());
    }
    for (FieldElement field : element.getFields()) {
      FieldDescriptorProto.Builder described = field(field);
      if (proto3 && field.getLabel() == Field.Label.OPTIONAL) {
        described.setProto3Optional(true).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_optional_" + field.getName());
      }
      message.addField(described);
    }
    return message.build();
  }

  /** In the order of the text, as protoc has them. */
  private List<DescriptorProto> nestedTypes(MessageElement element) {
    var nested = new ArrayList<Map.Entry<Location, DescriptorProto>>();
    only(MessageElement.class, element.getNestedTypes())
        .forEach(type -> nested.add(Map.entry(type.getLocation(), message(type))));
    element.getFields().stream()
        .filter(field -> ProtoType.get(field.getType()).isMap())
        .forEach(map -> nested.add(Map.entry(map.getLocation(), entry(map))));
    Stream.concat(
            element.getGroups().stream(),
            element.getOneOfs().stream().flatMap(oneOf -> oneOf.getGroups().stream()))
        .forEach(
            group ->
                nested.add(
                    Map.entry(
                        group.getLocation(),
                        DescriptorProto.newBuilder().setName(IMPLIED + group.getName()).build())));
    nested.sort(
        Map.Entry.comparingByKey(
            Comparator.comparingInt(Location::getLine).thenComparingInt(Location::getColumn)));
    return nested.stream().map(Map.Entry::getValue).toList();
  }

  private static DescriptorProto entry(FieldElement map) {
    ProtoType type = ProtoType.get(map.getType());
    var entry =
        DescriptorProto.newBuilder()
            .setName(IMPLIED + map.getName())
            .addField(field("key", 1, Objects.requireNonNull(type.getKeyType())))
            .addField(field("value", 2, Objects.requireNonNull(type.getValueType())));
    entry.getOptionsBuilder().setMapEntry(true);
    return entry.build();
  }

  private static FieldDescriptorProto.Builder field(FieldElement field) {
    ProtoType type = ProtoType.get(field.getType());
    if (type.isMap()) {
      return field(field.getName(), field.getTag(), ProtoType.get(IMPLIED + field.getName()))
          .setLabel(Label.LABEL_REPEATED);
    }
    return field(field.getName(), field.getTag(), type)
        .setLabel(
            switch (field.getLabel()) {
              case REPEATED -> Label.LABEL_REPEATED;
              case REQUIRED -> Label.LABEL_REQUIRED;
              case null, default -> Label.LABEL_OPTIONAL;
            });
  }

  private static FieldDescriptorProto.Builder field(String name, int number, ProtoType type) {
    var field = FieldDescriptorProto.newBuilder().setName(name).setNumber(number);
    return type.isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + type.toString().toUpperCase(Locale.ROOT)))
        : field.setTypeName(type.toString());
  }
}
