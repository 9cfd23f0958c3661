package io.shredlog.formats;

import io.shredlog.env.Refusal;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.schema.Schema;
import java.util.List;
import java.util.Map;

/** Reads a schema's text into the form that scans run on. */
public final class SchemaCompiler {
  private static final NameTable<Boolean> TITLE = new NameTable<>(Map.of("title", true));

  /**
   * Another schema that this one uses.
   *
   * @param name an Avro type's full name, or the path that Protobuf imports
   */
  public record Reference(String name, String text) {}

  private SchemaCompiler() {}

  /**
   * Returns the schema, or throws an invalid refusal that says what is wrong with it.
   *
   * @param references those of the schema and of its references, in any order, but of two by one
   *     name the first counts
   */
  public static Schema compile(Schema.Format format, String text, List<Reference> references) {
    try {
      return switch (format) {
        case AVRO -> AvroSchemas.compile(text, references);
        case PROTOBUF -> ProtobufSchemas.compile(text, references);
        case JSON -> json(text);
      };
    } catch (StackOverflowError _) {
      // The libraries' parsers recurse, and have no limit of their own.
      throw Refusal.invalid("This schema's types are nested too deeply.");
    }
  }

  private static Schema json(String text) {
    byte[] bytes = JsonText.bytesOf(text);
    var tape = new JsonTape();
    if (tape.scan(bytes, 0, bytes.length) != JsonTape.Result.VALID) {
      throw Refusal.invalid("This JSON schema is not valid JSON.");
    }
    int title = tape.member(0, TITLE);
    return Schema.json(
        title >= 0 && tape.isString(title) ? tape.text(title) : "", JsonPlaces.of(text)::has);
  }
}
