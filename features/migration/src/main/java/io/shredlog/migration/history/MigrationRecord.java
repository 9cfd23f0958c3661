package io.shredlog.migration.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.NodeId;
import io.shredlog.env.StoredFormat;
import io.shredlog.keyshards.TableMark;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.api.Mismatch;
import io.shredlog.migration.api.Opened;
import io.shredlog.migration.api.TypeTally;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a partition's log that changes its history. Applying one twice, or too late, changes
 * nothing. None holds anything from an event's content.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface MigrationRecord {
  StoredFormat<MigrationRecord> FORMAT =
      new StoredFormat<>("MNOT", 1, Codec.cbor(MigrationRecord.class));

  int generation();

  /** The round that the work was done in. */
  int round();

  /**
   * Cuts the offsets below the boundary into ranges: the first offset of each, and then the
   * boundary.
   */
  record Planned(int generation, int round, List<Long> bounds) implements MigrationRecord {}

  /** Begins a round, which redoes whatever has a mismatch, or everything. */
  record NewRound(int generation, int round, boolean discardAll) implements MigrationRecord {}

  /** Begins a round that redoes nothing. Releases before 0.3.0 can't read it. */
  record TasksGivenUp(int generation, int round) implements MigrationRecord {}

  /** The holders, a majority, have synced this file. The first for a range wins. */
  record Sealed(
      int generation,
      int round,
      RangeRef file,
      NodeId by,
      List<NodeId> holders,
      List<FindingGroup> quarantined)
      implements MigrationRecord {
    public Sealed heldBy(List<NodeId> replicas) {
      return new Sealed(generation, round, file, by, replicas, quarantined);
    }
  }

  /** That version of the policy cannot attribute every event of the range. */
  record Blocked(
      int generation, int round, int index, int policyVersion, List<FindingGroup> findings)
      implements MigrationRecord {}

  /**
   * The auditor's verdict on a range. A mismatch stands whatever is said before or after.
   *
   * @param keySources stand for every key that opened the range, if the auditor could tell
   */
  record Audited(
      int generation,
      int round,
      int index,
      List<TypeTally> tallies,
      List<Mismatch> mismatches,
      @Nullable List<TableMark> keySources)
      implements MigrationRecord {}

  /** What the auditor opened of offsets from the boundary on. */
  record TailAudited(int generation, int round, long from, long to, List<Opened> tallies)
      implements MigrationRecord {}
}
