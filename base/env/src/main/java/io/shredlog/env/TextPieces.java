package io.shredlog.env;

import java.util.ArrayList;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Writes a long text as an array of short ones, so that no parser needs a buffer for all of it. */
final class TextPieces {
  private static final int PIECE_CHARS = 32 << 10;

  private TextPieces() {}

  static JacksonModule module() {
    return new SimpleModule()
        .addSerializer(String.class, new Splitter())
        .addDeserializer(String.class, new Joiner());
  }

  private static final class Splitter extends ValueSerializer<String> {
    @Override
    public void serialize(String text, JsonGenerator out, SerializationContext context) {
      if (text.length() <= PIECE_CHARS) {
        out.writeString(text);
        return;
      }
      out.writeStartArray();
      for (int start = 0, end; start < text.length(); start = end) {
        end = Math.min(text.length(), start + PIECE_CHARS);
        if (end < text.length() && Character.isLowSurrogate(text.charAt(end))) {
          end--;
        }
        out.writeString(text.substring(start, end));
      }
      out.writeEndArray();
    }
  }

  private static final class Joiner extends ValueDeserializer<String> {
    @Override
    public String deserialize(JsonParser in, DeserializationContext context) {
      if (!in.isExpectedStartArrayToken()) {
        return in.getString();
      }
      var pieces = new ArrayList<String>();
      while (in.nextToken() == JsonToken.VALUE_STRING) {
        pieces.add(in.getString());
      }
      return String.join("", pieces);
    }
  }
}
