package io.shredlog.policies.check;

import io.shredlog.policies.survey.Survey.FindingCount;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a policy would do to some events.
 *
 * @param unattributed events that it would refuse or, if it says so, quarantine
 * @param coverage the share of events that it would attribute with no drift, from 0 to 1
 */
public record CheckReport(
    long events,
    long unattributed,
    long drifted,
    double coverage,
    boolean quarantines,
    List<EntityReport> entities,
    List<FindingCount> findings) {

  /** What becomes of a field. */
  public enum Fate {
    CLEAR,
    SEALED,
    UNDECLARED
  }

  /**
   * One type found in the data or named in the policy.
   *
   * @param unusedPaths paths in the policy that no event has, which may be misspelt
   */
  public record EntityReport(
      String type,
      boolean declared,
      long events,
      long drifted,
      List<FieldReport> fields,
      List<String> unusedPaths) {}

  /**
   * One field.
   *
   * @param owner where the id of its person is, if it is sealed
   * @param turnsNull whether it is an object or a list that a sealed reader would get as null
   * @param looksLike for a clear field, the personal kinds of value found in it
   */
  public record FieldReport(
      String path,
      Fate fate,
      @Nullable String owner,
      long values,
      long bytes,
      boolean turnsNull,
      List<String> looksLike) {}

  /** Whether some clear field looks personal. */
  public boolean hasSuspects() {
    return entities.stream()
        .flatMap(entity -> entity.fields.stream())
        .anyMatch(field -> !field.looksLike.isEmpty());
  }
}
