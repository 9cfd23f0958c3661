package io.shredlog.schemasync;

import io.shredlog.env.Refusal;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.schemas.SchemaRoutes.Batch;
import io.shredlog.schemas.SchemaRoutes.Loaded;
import io.shredlog.schemas.SchemaRoutes.Refused;
import io.shredlog.schemasync.RegistryClient.Entry;
import io.shredlog.schemasync.RegistryClient.Place;
import io.shredlog.schemasync.RegistryClient.Reference;
import io.shredlog.sealing.schema.Schema;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Copies a schema registry's schemas to a cluster, each after those that it refers to. Calls block.
 * Thread-safe.
 */
public final class SchemaSync implements AutoCloseable {
  private static final int CALLS_AT_ONCE = 4;
  private static final int SCHEMAS_AT_ONCE = 100;
  private static final int BATCH_CHARS = 2 << 20;
  private static final Pattern QUALIFIED = Pattern.compile(":\\.([^:]*):");
  private static final Pattern CONTEXT_IN_URL = Pattern.compile("/contexts/:?\\.?([^/:]*)");
  private static final Map<String, Schema.Format> FORMATS =
      Map.of(
          "AVRO",
          Schema.Format.AVRO,
          "PROTOBUF",
          Schema.Format.PROTOBUF,
          "JSON",
          Schema.Format.JSON);

  private final RegistryClient registry;
  private final Function<Batch, Loaded> cluster;

  /** The versions that the cluster has been given, and did not refuse. */
  private final Set<Place> copied = ConcurrentHashMap.newKeySet();

  /** Refuses a wrong URL or setting, and calls nobody yet. */
  public SchemaSync(String url, Map<String, String> settings, Function<Batch, Loaded> cluster) {
    this.registry = new RegistryClient(url, settings);
    this.cluster = cluster;
  }

  /** Refuses unless the registry answers. */
  void check() {
    registry.subjects();
  }

  /** Copies every version of every subject, but for those that an earlier call copied. */
  public Loaded copyAll(Consumer<String> progress) {
    return readVersions(progress).finish();
  }

  /** Compares every version with the cluster's again, and these ids even if no version has them. */
  Loaded compareAll(List<Integer> ids, Function<String, Optional<String>> heldTexts) {
    copied.clear();
    Pass pass = readVersions(_ -> {});
    ids.stream().filter(id -> !pass.queued.containsKey(id.toString())).toList().stream()
        .gather(
            Gatherers.mapConcurrent(
                CALLS_AT_ONCE, id -> Map.entry(id, Optional.ofNullable(registry.withId(id)))))
        .forEach(
            read ->
                read.getValue()
                    .ifPresent(
                        found -> pass.add(named(read.getKey(), found.guid(), found), null, 0)));
    pass.flush();
    pass.judgeUnusable(heldTexts);
    return pass.finish();
  }

  private static Entry named(@Nullable Integer id, @Nullable String guid, Entry found) {
    return new Entry(id, guid, found.type(), found.text(), found.references());
  }

  private Pass readVersions(Consumer<String> progress) {
    List<Place> places =
        registry.subjects().stream()
            .filter(this::isInContext)
            .gather(Gatherers.mapConcurrent(CALLS_AT_ONCE, registry::versions))
            .flatMap(List::stream)
            .filter(place -> !copied.contains(place))
            .toList();
    var pass = new Pass();
    for (int from = 0; from < places.size(); from += SCHEMAS_AT_ONCE) {
      progress.accept("Read %,d of %,d versions.".formatted(from, places.size()));
      places.subList(from, Math.min(places.size(), from + SCHEMAS_AT_ONCE)).stream()
          .gather(
              Gatherers.mapConcurrent(
                  CALLS_AT_ONCE,
                  place -> Map.entry(place, Optional.ofNullable(registry.at(place)))))
          .forEach(read -> read.getValue().ifPresent(entry -> pass.add(entry, read.getKey(), 0)));
    }
    return pass;
  }

  /** Copies the schema with that id or GUID, or refuses. */
  void copy(String name) {
    Integer id = Definition.idOf(name);
    Entry found = id == null ? registry.withGuid(name) : registry.withId(id);
    if (found == null) {
      throw Refusal.notFound("The schema registry at " + registry.url() + " lacks it too.");
    }
    var pass = new Pass();
    String guid = id == null ? name : found.guid();
    pass.add(named(id, guid, found), null, 0);
    List<Refused> refused = pass.finish().refused();
    if (!refused.isEmpty()) {
      throw Refusal.invalid(refused.getFirst().reason());
    }
  }

  /** Each of a registry's contexts has ids of its own, and the URL says which is meant. */
  private boolean isInContext(String subject) {
    Matcher qualified = QUALIFIED.matcher(subject);
    Matcher inUrl = CONTEXT_IN_URL.matcher(URI.create(registry.url()).getPath());
    return !qualified.lookingAt() || qualified.group(1).equals(inUrl.find() ? inUrl.group(1) : "");
  }

  @Override
  public void close() {
    registry.close();
  }

  /** One call's work. */
  private final class Pass {
    private final Map<Place, Integer> ids = new HashMap<>();
    private final Map<String, Definition> batch = new LinkedHashMap<>();
    private final Map<String, Refused> refused = new TreeMap<>();

    /** The hash of each one's text, by its name. */
    private final Map<String, Integer> queued = new HashMap<>();

    private int batchChars;
    private int added;
    private int held;

    void add(Entry entry, @Nullable Place place, int depth) {
      String name = Objects.requireNonNullElse(entry.id(), entry.guid()).toString();
      if (place != null) {
        ids.put(place, entry.id());
      }
      Integer first = queued.putIfAbsent(name, entry.text().hashCode());
      if (first != null) {
        if (first != entry.text().hashCode()) {
          refused.put(
              name,
              new Refused(name, true, "The registry has two schemas under the id " + name + "."));
        }
        return;
      }
      var references = new LinkedHashMap<String, Integer>();
      for (Reference reference : entry.references()) {
        if (!isInContext(reference.place().subject())) {
          refuse(
              name,
              "refers to one in another context, whose ids are not this one's. Add that one with `schema add` under an id that the registry will never reach, and then this one with `--reference`");
          return;
        }
        Integer id = idAt(reference.place(), depth + 1);
        if (id == null) {
          refuse(name, "refers to one that can't be read from the registry");
          return;
        }
        references.put(reference.name(), id);
      }
      Schema.Format type = FORMATS.get(entry.type());
      if (type == null || entry.text().length() > Definition.MOST_BYTES) {
        refuse(name, type == null ? "is not Avro, Protobuf or JSON" : "has over 1 MiB of text");
        return;
      }
      batch.put(
          name,
          new Definition(
              entry.id(),
              entry.guid(),
              type,
              entry.text(),
              references,
              place == null ? null : place.subject(),
              place == null ? null : place.version()));
      batchChars += entry.text().length();
      if (batch.size() == SchemaRoutes.MOST_IN_A_BATCH || batchChars >= BATCH_CHARS) {
        flush();
      }
    }

    /** What can't be compiled can't be shown to mean the same as another text. */
    void judgeUnusable(Function<String, Optional<String>> heldTexts) {
      refused.replaceAll(
          (name, one) ->
              !one.conflict()
                      && heldTexts
                          .apply(name)
                          .filter(text -> !Objects.equals(text.hashCode(), queued.get(name)))
                          .isPresent()
                  ? new Refused(
                      name, true, "The cluster has another schema as " + name + ". " + one.reason())
                  : one);
    }

    private void refuse(String name, String because) {
      refused.put(name, new Refused(name, false, "Schema " + name + " " + because + "."));
    }

    private @Nullable Integer idAt(Place place, int depth) {
      if (!ids.containsKey(place) && depth <= Definition.MOST_REFERRED) {
        Entry entry = registry.at(place);
        if (entry != null) {
          add(entry, place, depth);
        }
      }
      return ids.get(place);
    }

    private void flush() {
      if (!batch.isEmpty()) {
        Loaded loaded = cluster.apply(new Batch(registry.url(), new ArrayList<>(batch.values())));
        added += loaded.added();
        held += loaded.held();
        loaded.refused().forEach(one -> refused.put(one.schema(), one));
        batch.clear();
        batchChars = 0;
      }
    }

    Loaded finish() {
      flush();
      ids.forEach(
          (place, id) -> {
            if (!refused.containsKey(id.toString())) {
              copied.add(place);
            }
          });
      return new Loaded(added, held, List.copyOf(refused.values()));
    }
  }
}
