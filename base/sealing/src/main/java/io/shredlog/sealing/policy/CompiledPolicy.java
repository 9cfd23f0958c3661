package io.shredlog.sealing.policy;

import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.schema.Counting;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A policy in the form that attribution runs on.
 *
 * @param typePaths where the type may be, in the order tried; none if there is one entity
 * @param declared the entities, without the two built in
 * @param notIds the placeholders that name nobody, as ids are compared
 * @param knownIds whether an event may name only people who have a key, or have been erased
 * @param lateWrites what becomes of a producer's event that has values whose key is erased
 * @param keysUnsaid the lines of the people whose record key is decoded if it looks framed, though
 *     they don't say that keys are
 * @param saysKeysAreFramed whether any person has {@code as: schema}
 * @param links by entity, for those that declare any
 * @param unsure the guesses that a draft's author has yet to settle, or null if it has no such list
 */
public record CompiledPolicy(
    int version,
    List<FieldPath> typePaths,
    List<Entity> declared,
    NameTable<Entity> byName,
    Entity noValue,
    boolean listsNoValue,
    Entity unknown,
    NameTable<Boolean> notIds,
    boolean ignoresCase,
    boolean knownIds,
    Late lateWrites,
    Unattributed unattributed,
    Counting counting,
    List<Integer> keysUnsaid,
    boolean saysKeysAreFramed,
    SortedMap<String, List<LinkRule>> links,
    @Nullable List<String> unsure) {

  /** What becomes of an event that is damaged or names nobody. */
  public enum Unattributed {
    REFUSE,
    QUARANTINE,
    /** Kept if it is history, and refused when a producer sends it. */
    QUARANTINE_HISTORY
  }

  /** What becomes of a new event that has values whose key is erased. */
  public enum Late {
    /** It is refused only if their person has been readmitted, and has that key again. */
    UNSAID,
    DROP,
    REFUSE
  }

  /** The entity that takes every type that is not listed. */
  public static final String ANY_TYPE = "*";

  public static final String NO_VALUE = "no_value";
  public static final String UNKNOWN_TYPE = "unknown_type";

  /** Headers that start with this are ours. */
  public static final String RESERVED_PREFIX = "shredlog-";

  /** What goes before the name of a producer's header that starts like ours. */
  public static final String COPIED_PREFIX = "copied-";

  /** The entities that can have people: those declared, and then {@code no_value}. */
  public List<Entity> entities() {
    return Stream.concat(declared.stream(), Stream.of(noValue)).toList();
  }

  /** Whether a schema's name is among the places tried for the type. */
  public boolean typedBySchema() {
    return typePaths.contains(FieldPath.SCHEMA);
  }

  /** Whether paths lead inside a schema registry's framing. */
  public boolean readsFraming() {
    return version > 1 || typedBySchema();
  }

  /** The rules for an event of that type, in a policy that reads a type. */
  Entity entityOf(String type) {
    Entity listed = byName.get(type);
    Entity taking = listed != null ? listed : byName.get(ANY_TYPE);
    return taking != null ? taking : unknown;
  }
}
