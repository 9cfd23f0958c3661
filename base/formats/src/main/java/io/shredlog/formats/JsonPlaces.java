package io.shredlog.formats;

import io.shredlog.sealing.policy.FieldPath.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The paths that a JSON schema has a place for. Wherever it lists no members, or may have more than
 * can be read from its own text, it has a place for every path. Immutable once read.
 */
final class JsonPlaces {
  private static final List<String> COMBINED = List.of("allOf", "anyOf", "oneOf", "then", "else");
  private static final List<String> ELEMENTS =
      List.of("items", "prefixItems", "additionalProperties", "unevaluatedProperties");
  private static final List<String> UNREAD =
      List.of("patternProperties", "dependentSchemas", "dependencies", "$dynamicRef");

  private final Map<String, JsonPlaces> members = new HashMap<>();

  /** Those of elements, and of members by any other name. */
  private final List<JsonPlaces> others = new ArrayList<>();

  /** Further descriptions of the same value. They may form cycles. */
  private final List<JsonPlaces> combined = new ArrayList<>();

  private boolean open;

  private JsonPlaces() {}

  static JsonPlaces of(String text) {
    try {
      return new Reader(JsonMapper.shared().readTree(text)).read();
    } catch (JacksonException _) {
      // It is valid JSON, and past one of the library's limits.
      return new JsonPlaces();
    }
  }

  boolean has(List<Step> path) {
    List<JsonPlaces> reached = List.of(this);
    for (Step step : path) {
      Set<JsonPlaces> all = withCombined(reached);
      if (step.inside()
          || all.stream().anyMatch(one -> one.open)
          || all.stream().allMatch(one -> one.members.isEmpty() && one.others.isEmpty())) {
        return true;
      }
      reached = all.stream().flatMap(one -> one.below(step)).toList();
      if (reached.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private Stream<JsonPlaces> below(Step step) {
    return Stream.concat(
        step.isAny() ? members.values().stream() : Stream.ofNullable(members.get(step.name())),
        others.stream());
  }

  private static Set<JsonPlaces> withCombined(List<JsonPlaces> some) {
    var all = new HashSet<JsonPlaces>();
    for (var left = new ArrayDeque<>(some); !left.isEmpty(); ) {
      JsonPlaces next = left.remove();
      if (all.add(next)) {
        left.addAll(next.combined);
      }
    }
    return all;
  }

  private static final class Reader {
    private final JsonNode root;
    private final IdentityHashMap<JsonNode, JsonPlaces> made = new IdentityHashMap<>();
    private final Queue<JsonNode> unread = new ArrayDeque<>();

    Reader(JsonNode root) {
      this.root = root;
    }

    JsonPlaces read() {
      JsonPlaces whole = placesOf(root);
      while (!unread.isEmpty()) {
        fill(unread.remove());
      }
      return whole;
    }

    private JsonPlaces placesOf(JsonNode schema) {
      return made.computeIfAbsent(
          schema,
          _ -> {
            unread.add(schema);
            return new JsonPlaces();
          });
    }

    private void fill(JsonNode schema) {
      JsonPlaces places = placesOf(schema);
      for (Map.Entry<String, JsonNode> member : schema.path("properties").properties()) {
        places.members.put(member.getKey(), placesOf(member.getValue()));
      }
      under(schema, ELEMENTS).forEach(places.others::add);
      under(schema, COMBINED).forEach(places.combined::add);
      places.open = UNREAD.stream().anyMatch(schema::has);
      if (schema.has("$ref")) {
        JsonNode reference = schema.get("$ref");
        String to = reference.isString() ? reference.stringValue() : "";
        JsonNode meant = to.startsWith("#/") ? root.at(to.substring(1)) : reference;
        places.open |= !meant.isObject();
        places.combined.add(placesOf(meant));
      }
    }

    private Stream<JsonPlaces> under(JsonNode schema, List<String> keywords) {
      return keywords.stream()
          .map(schema::path)
          .flatMap(value -> value.isArray() ? value.valueStream() : Stream.of(value))
          .filter(JsonNode::isObject)
          .map(this::placesOf);
    }
  }
}
