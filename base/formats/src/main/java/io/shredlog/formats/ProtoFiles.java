package io.shredlog.formats;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import io.shredlog.env.Refusal;
import io.shredlog.formats.SchemaCompiler.Reference;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses a .proto file and its imports with Wire, and has protobuf-java link and check them. */
final class ProtoFiles {
  private static final String MAIN = "the schema";
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]*+={0,2}");

  /** The files that a registry lets a schema import without a reference. */
  private static final Pattern BUILT_IN =
      Pattern.compile("(google/protobuf|google/type|confluent/type)/\\w+\\.proto");

  private final Map<String, String> texts = new HashMap<>();
  private final Map<String, FileDescriptor> linked = new HashMap<>();
  private final Set<String> begun = new HashSet<>();

  private ProtoFiles() {}

  static FileDescriptor link(String text, List<Reference> references) {
    var files = new ProtoFiles();
    references.forEach(reference -> files.texts.putIfAbsent(reference.name(), reference.text()));
    try {
      return files.link(MAIN, text);
    } catch (IllegalStateException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw Refusal.invalid("This Protobuf schema can't be read: " + e.getMessage());
    }
  }

  private FileDescriptor link(String path, String text) {
    if (!begun.add(path)) {
      throw Refusal.invalid("The Protobuf file " + path + " imports itself.");
    }
    FileDescriptorProto file = parse(path, text.strip());
    file.getMessageTypeList().forEach(ProtoFiles::requireTypes);
    var imports = new ArrayList<FileDescriptor>();
    var missing = new ArrayList<String>();
    var proto =
        file.toBuilder()
            .setName(path)
            .clearDependency()
            .clearPublicDependency()
            .clearWeakDependency()
            .clearExtension()
            .clearService();
    for (int index = 0; index < file.getDependencyCount(); index++) {
      String name = file.getDependency(index);
      FileDescriptor imported = imported(name);
      if (imported == null) {
        // Many imports only define options, which change no encoding.
        missing.add(name);
        continue;
      }
      if (file.getPublicDependencyList().contains(index)) {
        proto.addPublicDependency(imports.size());
      }
      proto.addDependency(name);
      imports.add(imported);
    }
    try {
      return FileDescriptor.buildFrom(proto.build(), imports.toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException e) {
      throw Refusal.invalid(
          "This Protobuf schema can't be read: "
              + e.getMessage()
              + (missing.isEmpty()
                  ? ""
                  : " It has no reference for " + String.join(", ", missing) + "."));
    }
  }

  /** The library takes this for granted. */
  private static void requireTypes(DescriptorProto message) {
    for (var fields : List.of(message.getFieldList(), message.getExtensionList())) {
      for (FieldDescriptorProto field : fields) {
        if (!field.hasType() && !field.hasTypeName()) {
          throw new IllegalArgumentException(
              "The field %s.%s has no type.".formatted(message.getName(), field.getName()));
        }
      }
    }
    message.getNestedTypeList().forEach(ProtoFiles::requireTypes);
  }

  /** Confluent's clients in other languages than Java register a descriptor, in Base64. */
  private static FileDescriptorProto parse(String path, String text) {
    if (!BASE64.matcher(text).matches()) {
      return ProtoDescriptions.of(ProtoParser.Companion.parse(Location.Companion.get(path), text));
    }
    try {
      return FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text));
    } catch (InvalidProtocolBufferException e) {
      throw Refusal.invalid("This Protobuf schema is neither a .proto file nor a descriptor.");
    }
  }

  private @Nullable FileDescriptor imported(String path) {
    if (!linked.containsKey(path)) {
      String text = texts.containsKey(path) ? texts.get(path) : builtIn(path);
      if (text == null) {
        return null;
      }
      linked.put(path, link(path, text));
    }
    return linked.get(path);
  }

  private static @Nullable String builtIn(String path) {
    if (!BUILT_IN.matcher(path).matches()) {
      return null;
    }
    try (InputStream file = ProtoFiles.class.getResourceAsStream("/" + path)) {
      return file == null ? null : new String(file.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
