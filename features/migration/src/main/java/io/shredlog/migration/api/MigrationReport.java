package io.shredlog.migration.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of a migration, for an auditor.
 *
 * @param policySha256 the digest of the policy's latest text
 * @param history the comparison of events below the boundaries
 * @param live what has been opened of the events from the boundaries on, which both streams share
 * @param journal every step and every operator's action, oldest first
 */
public record MigrationReport(
    MigrationStatus status,
    int policyVersion,
    String policySha256,
    List<Checked> history,
    List<Opened> live,
    List<Mismatch> mismatches,
    List<FindingGroup> findings,
    List<Consumer> consumers,
    List<Copy> copies,
    List<Happening> journal) {

  /** A {@link TypeTally}, with its checksums in hexadecimal. */
  public record Checked(
      String entityType, long oldCount, long newCount, String oldChecksum, String newChecksum) {}

  /** A known consumer. */
  public record Consumer(String name, String reads, boolean moved) {}

  /** A copy of the old stream, which is {@code deleted}, {@code written-off} or {@code held}. */
  public record Copy(String id, String description, String state, @Nullable String writtenOff) {}

  /** Something that happened, at a time in ISO 8601. */
  public record Happening(String at, String by, String what) {}
}
