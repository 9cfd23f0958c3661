package io.shredlog.sealing.policy;

import io.shredlog.sealing.ids.Purpose;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An entry under {@code people}. Equal roles always name the same person.
 *
 * @param idPrefix its kind and a colon, or nothing
 * @param as how an id in the record key or a header is read, or null for as text, or by its schema
 * @param dropLast how many bytes at the end of the record key are no part of the id
 * @param purpose which of the person's keys its values are under, or null for their own
 */
public record PersonRule(
    String idPrefix,
    List<FieldPath> ids,
    @Nullable Binary as,
    int dropLast,
    @Nullable Purpose purpose) {
  /** The forms of a binary id. Each is big-endian, and the integers are signed. */
  public enum Binary {
    INT32,
    INT64,
    UUID,
    /** Text or hexadecimal, as with no form, but never decoded by a schema. */
    BYTES
  }

  /** Such as "$.buyer.id", or "$.buyer.id for tax". */
  public String owner() {
    return ids.getFirst() + (purpose == null ? "" : " for " + purpose);
  }

  /** How many * each of its ids has. With any, an event can have several people in this role. */
  public int wildcards() {
    return ids.getFirst().wildcardDepths().length;
  }

  /** Whether this names the same person, by the same id, wherever the earlier role names anyone. */
  boolean continues(PersonRule earlier) {
    return as == earlier.as && hasPurposeOf(earlier) && readsIdsOf(earlier);
  }

  boolean sharesIdsWith(PersonRule other) {
    int common = Math.min(ids.size(), other.ids.size());
    return ids.subList(0, common).equals(other.ids.subList(0, common));
  }

  boolean isSamePersonAs(PersonRule other) {
    return readsIdsOf(other) || other.readsIdsOf(this);
  }

  boolean hasPurposeOf(PersonRule other) {
    return Objects.equals(purpose, other.purpose);
  }

  /** Whether this takes its id from the same bytes wherever the earlier role names anyone. */
  boolean readsIdsOf(PersonRule earlier) {
    return idPrefix.equals(earlier.idPrefix)
        && dropLast == earlier.dropLast
        && ids.size() >= earlier.ids.size()
        && ids.subList(0, earlier.ids.size()).equals(earlier.ids);
  }

  /** Whether the same bytes at a place, where both roles have an id, name the same person. */
  boolean spellsAs(PersonRule earlier) {
    // This changes the names only of keys that were taken for framed ones by mistake.
    boolean stopsDecoding = as == Binary.BYTES && earlier.as == null;
    return idPrefix.equals(earlier.idPrefix)
        && dropLast == earlier.dropLast
        && (as == earlier.as || stopsDecoding);
  }
}
