package io.shredlog.node;

import io.shredlog.cluster.admin.ApiMappers;
import io.shredlog.cluster.admin.PeoplesIds;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.dataformat.cbor.CBORMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Records as the JSON and YAML that people see: snake case, with constants in lower case. Reading
 * is strict, and its errors name the place but never repeat a value, which may be personal.
 */
public final class Documents {
  public static final ObjectMapper JSON = ApiMappers.JSON;

  /** Held apart, so that a command that reads no YAML loads none of it. */
  private static final class Yaml {
    static final ObjectMapper MAPPER = ApiMappers.configured(YAMLMapper.builder());
  }

  private static final class Cbor {
    static final ObjectMapper MAPPER = ApiMappers.configured(CBORMapper.builder());
  }

  /** How the API's bodies are written. Both have the same members. */
  public enum Encoding {
    JSON("application/json"),
    /** Carries bytes as they are, where JSON needs base64. */
    CBOR("application/cbor");

    public final String mediaType;

    Encoding(String mediaType) {
      this.mediaType = mediaType;
    }

    public ObjectMapper mapper() {
      return this == CBOR ? Cbor.MAPPER : Documents.JSON;
    }

    /** Whether a body has more values, names and brackets than that. It keeps none of them. */
    public boolean hasMoreTokensThan(int most, byte[] body) {
      try (JsonParser parser = mapper().createParser(body)) {
        for (int seen = 0; parser.nextToken() != null; ) {
          if (++seen > most) {
            return true;
          }
        }
        return false;
      } catch (JacksonException e) {
        throw wrong("The request", e);
      }
    }

    /** A request's body. */
    public <T> T read(byte[] body, Class<T> type) {
      try {
        return complete("The request", mapper().readValue(body, type));
      } catch (JacksonException e) {
        throw wrong("The request", e);
      }
    }
  }

  private Documents() {}

  /** A file that we wrote, and a person may have changed. */
  public static <T> T fromYaml(Path file, Class<T> type) {
    try {
      return complete(file.toString(), Yaml.MAPPER.readValue(text(file), type));
    } catch (JacksonException e) {
      throw wrong(file.toString(), e);
    }
  }

  public static String toYaml(Object value) {
    return Yaml.MAPPER.writeValueAsString(value);
  }

  /** A UTF-8 file's text, without any byte-order mark. */
  public static String text(Path file) {
    try {
      String text = Files.readString(file);
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (NoSuchFileException _) {
      throw Refusal.notFound("There is no file " + file + ". Check the path.");
    } catch (CharacterCodingException _) {
      throw Refusal.invalid(file + " is not UTF-8 text. Save it as UTF-8.");
    } catch (IOException e) {
      throw Refusal.invalid(file + " can't be read (" + e + ").");
    }
  }

  private static Refusal wrong(String source, JacksonException e) {
    if (e.getCause() instanceof Refusal own) {
      return own;
    }
    String path =
        e.getPath().stream()
            .map(
                step ->
                    step.getIndex() >= 0
                        ? "[" + step.getIndex() + "]"
                        : "." + step.getPropertyName())
            .collect(Collectors.joining())
            .replaceFirst("^\\.", "");
    String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
    String problem =
        switch (e) {
          case UnrecognizedPropertyException unknown ->
              "unknown key `" + path + "`. The keys here are " + unknown.getKnownPropertyIds();
          case StreamReadException _ when e.getOriginalMessage().startsWith("Duplicate") ->
              "a key is repeated. Keep one";
          case StreamReadException _ -> "the syntax is wrong";
          default ->
              path.isEmpty()
                  ? "it is empty or not of the right form"
                  : "`" + path + "` has a wrong value";
        };
    return Refusal.invalid(source + line + ": " + problem + ".");
  }

  private static <T> T complete(String source, @Nullable T value) {
    if (value == null) {
      throw Refusal.invalid(source + " is empty.");
    }
    requireMembers(source, "", value, false);
    return value;
  }

  /** Null is allowed only where a record says {@code @Nullable}. */
  private static void requireMembers(
      String source, String path, @Nullable Object value, boolean namesPeople) {
    if (value == null) {
      throw Refusal.invalid(source + " lacks `" + path + "`. Add it.");
    } else if (value instanceof String text) {
      if (!namesPeople
          && text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
        throw Refusal.invalid(source + " has half a character in `" + path + "`. Send valid text.");
      }
    } else if (value instanceof Collection<?> items) {
      int index = 0;
      for (Object item : items) {
        requireMembers(source, path + "[" + index + "]", item, namesPeople);
        index++;
      }
    } else if (value instanceof Record) {
      for (RecordComponent part : value.getClass().getRecordComponents()) {
        Object member = memberOf(value, part);
        if (member != null || !optional(part)) {
          requireMembers(
              source,
              (path.isEmpty() ? "" : path + ".") + nameOf(part),
              member,
              part.isAnnotationPresent(PeoplesIds.class));
        }
      }
    }
  }

  /** Whether a record's member may be left out. */
  public static boolean optional(RecordComponent part) {
    return part.getType().isPrimitive()
        || part.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  /** A record's member's name in a document. */
  public static String nameOf(RecordComponent part) {
    return PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, part.getName());
  }

  private static @Nullable Object memberOf(Object record, RecordComponent part) {
    try {
      var accessor = part.getAccessor();
      accessor.setAccessible(true);
      return accessor.invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(part.toString(), e);
    }
  }
}
