package io.shredlog.partitions;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a partition knows of the offsets below its start. It tells a consumer that stands there
 * whether it has missed anything.
 *
 * @param firstOffset those below it never had an event
 * @param absentFrom by entity type, the offset from which there was no such event
 * @param absentFor by consumer, the offset from which there was no event that it wanted; null
 *     before 0.5.0
 * @param absentTo how far those hold
 * @param expiredTo the events below it have expired, and are there only for a legal hold; or 0
 */
public record Deletions(
    long firstOffset,
    Map<String, Long> absentFrom,
    @Nullable Map<String, Long> absentFor,
    long absentTo,
    long expiredTo) {
  public static final Deletions NONE = new Deletions(0, Map.of(), null, 0, 0);
}
