package io.shredlog.sealing.policy;

import java.util.List;

/**
 * The compiled rules for one entity type.
 *
 * @param json whether the value is read as JSON; if not, {@code value} rules it whole
 * @param idPrefixes for each role, its kind and a colon, or nothing
 */
public record Entity(
    String name,
    Place key,
    Place.Children headers,
    Place value,
    boolean json,
    List<byte[]> idPrefixes) {

  /** The place of the header of that name. */
  public Place header(String name) {
    Place named = headers.named().get(name);
    return named == null ? headers.other() : named;
  }
}
