package io.shredlog.sealing.policy;

import io.shredlog.sealing.json.NameTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A policy in the form that attribution runs on.
 *
 * @param typePath null if the policy has one entity, which every event with a value is
 * @param typeSteps one table for each step of the type's path, holding that step's name
 * @param declared the entities, without the two built in
 * @param notIds the placeholders that name nobody, as ids are compared
 */
public record CompiledPolicy(
    @Nullable FieldPath typePath,
    List<NameTable<Boolean>> typeSteps,
    List<Entity> declared,
    NameTable<Entity> byName,
    Entity noValue,
    boolean listsNoValue,
    Entity unknown,
    NameTable<Boolean> notIds,
    boolean ignoresCase,
    boolean quarantines) {

  public static final String NO_VALUE = "no_value";
  public static final String UNKNOWN_TYPE = "unknown_type";

  /** Headers that start with this are ours. */
  public static final String RESERVED_PREFIX = "shredlog-";

  /** What goes before the name of a producer's header that starts like ours. */
  public static final String COPIED_PREFIX = "copied-";
}
