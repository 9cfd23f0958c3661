package io.shredlog.partitions;

import java.util.Map;

/**
 * What a partition knows of the offsets below its start. It tells a consumer that stands there
 * whether it has missed anything.
 *
 * @param firstOffset those below it never had an event
 * @param absentFrom by entity type, the offset from which there was no such event
 * @param absentTo how far that holds
 * @param expiredTo the events below it have expired, and are there only for a legal hold; or 0
 */
public record Deletions(
    long firstOffset, Map<String, Long> absentFrom, long absentTo, long expiredTo) {
  public static final Deletions NONE = new Deletions(0, Map.of(), 0, 0);
}
