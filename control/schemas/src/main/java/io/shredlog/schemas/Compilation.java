package io.shredlog.schemas;

import io.shredlog.env.Refusal;
import io.shredlog.formats.SchemaCompiler;
import io.shredlog.formats.SchemaCompiler.Reference;
import io.shredlog.sealing.schema.Schema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stored schema, with the text of every schema that it refers to, directly or not. */
final class Compilation {
  private static final int MOST_CHARS = 8 * Definition.MOST_BYTES;
  private static final int MOST_PASSED_OVER = 16;

  private final StoredSchema row;
  private final List<Reference> references = new ArrayList<>();

  /** The id that counts for each name, which is the nearest, and the names that have others too. */
  private final Map<String, Integer> ids = new HashMap<>();

  private final Set<String> contested = new HashSet<>();

  /** The versions that don't count, since a nearer one has their name. */
  private final List<Reference> passedOver = new ArrayList<>();

  /** Refuses if it refers to a schema that the look-up lacks, or to too much. */
  Compilation(StoredSchema row, Function<String, @Nullable StoredSchema> lookUp) {
    this.row = row;
    Set<Map.Entry<String, Integer>> seen = new HashSet<>();
    var left = new ArrayDeque<>(row.references().entrySet());
    long chars = 0;
    while (!left.isEmpty()) {
      Map.Entry<String, Integer> next = left.remove();
      if (!seen.add(next)) {
        continue;
      }
      StoredSchema other = lookUp.apply(next.getValue().toString());
      if (other == null || other.type() != row.type()) {
        throw Refusal.invalid(
            "It refers to schema %d, which the cluster lacks or has in another format. Add that first."
                .formatted(next.getValue()));
      }
      String text = other.text();
      chars += text.length();
      if (seen.size() > Definition.MOST_REFERRED || chars > MOST_CHARS) {
        throw Refusal.invalid(
            "A schema may refer to 500 others, of 8 MiB in all, directly or not.");
      }
      if (ids.putIfAbsent(next.getKey(), next.getValue()) != null) {
        contested.add(next.getKey());
        passedOver.add(new Reference(next.getKey(), text));
      }
      references.add(new Reference(next.getKey(), text));
      left.addAll(other.references().entrySet());
    }
  }

  /**
   * The references to store with the row, given its own in its registry's order. Of two versions by
   * one name, a registry takes the first that it meets, depth first. That one is stored as the
   * row's own, so that it is the nearest.
   */
  Map<String, Integer> settled(
      Map<String, Integer> inOrder, Function<String, @Nullable StoredSchema> lookUp) {
    var settled = new TreeMap<>(inOrder);
    if (!contested.isEmpty()) {
      var met = new HashMap<String, Integer>();
      inOrder.forEach(
          (name, id) -> {
            if (met.putIfAbsent(name, id) == null) {
              StoredSchema other = Objects.requireNonNull(lookUp.apply(id.toString()));
              new Compilation(other, lookUp).ids.forEach(met::putIfAbsent);
            }
          });
      met.keySet().retainAll(contested);
      settled.putAll(met);
    }
    return settled;
  }

  /** The same schema, by each version of a reference that doesn't count and that it can use. */
  Stream<Schema> otherReadings() {
    if (passedOver.size() > MOST_PASSED_OVER) {
      throw Refusal.invalid(
          "It reaches over 16 second versions of its references. Add it with `shredlog schema add`, and give first the `--reference` of each that its producers use.");
    }
    return passedOver.stream().distinct().flatMap(other -> Stream.ofNullable(readingBy(other)));
  }

  private @Nullable Schema readingBy(Reference first) {
    try {
      return SchemaCompiler.compile(
          row.type(), row.text(), Stream.concat(Stream.of(first), references.stream()).toList());
    } catch (Refusal _) {
      return null;
    }
  }

  /** Refuses a text that is not a schema. */
  Schema schema() {
    return SchemaCompiler.compile(row.type(), row.text(), references);
  }
}
