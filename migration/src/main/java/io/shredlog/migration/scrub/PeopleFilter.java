package io.shredlog.migration.scrub;

import io.shredlog.consensus.GroupId;
import io.shredlog.keys.Keys;
import io.shredlog.log.Partition;
import io.shredlog.runtime.Codec;
import io.shredlog.runtime.Disk;
import io.shredlog.runtime.DiskFullException;
import io.shredlog.runtime.Release;
import io.shredlog.runtime.StoredFormat;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyId;
import java.util.BitSet;
import java.util.Optional;

/**
 * A Bloom filter of the key ids that a scrub of one plaintext file asks about. They are keyed
 * hashes, and those of people whom the file is clean of are left out. It is only a cache.
 */
public final class PeopleFilter {
  /** What a filter was made from. If any of it differs, a scrub might ask about other ids. */
  record Source(long fileId, long fileBytes, int policyVersion, String release) {
    static Source of(Partition.Segment file, int policyVersion) {
      return new Source(file.fileId(), file.bytes(), policyVersion, Release.CURRENT.version());
    }
  }

  private record Stored(Source source, boolean namesNobody, int size, byte[] bits) {}

  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("MPPL", 1, Codec.cbor(Stored.class));

  /** A sixteenth of the file, which is 25 bits for an event of 50 stored bytes. */
  private static final int FILE_BYTES_PER_BIT = 2;

  private static final int FEWEST_BITS = 1 << 12;
  private static final int MOST_BITS = 1 << 26;
  private static final int PROBES = 7;

  private final int size;
  private final BitSet bits;
  private boolean namesNobody;

  /** An empty filter for a file. */
  PeopleFilter(Partition.Segment file) {
    size = Math.clamp(file.bytes() / FILE_BYTES_PER_BIT, FEWEST_BITS, MOST_BITS);
    bits = new BitSet(size);
  }

  private PeopleFilter(Stored stored) {
    size = stored.size();
    bits = BitSet.valueOf(stored.bits());
    namesNobody = stored.namesNobody();
  }

  /** The saved filter of a file as it is now, if there is one. Blocks on the disk. */
  static Optional<PeopleFilter> read(
      Disk disk, GroupId group, Partition.Segment file, int policyVersion) {
    try {
      return FORMAT
          .read(disk, pathOf(group, file))
          .filter(stored -> stored.source().equals(Source.of(file, policyVersion)))
          .map(PeopleFilter::new);
    } catch (StoredFormat.DamagedException _) {
      return Optional.empty();
    }
  }

  /** Saves this as the filter of a file. Blocks on the disk. */
  void write(Disk disk, GroupId group, Partition.Segment file, int policyVersion) {
    var stored = new Stored(Source.of(file, policyVersion), namesNobody, size, bits.toByteArray());
    try {
      FORMAT.write(disk, pathOf(group, file), stored);
    } catch (DiskFullException _) {
      // The next scrub reads the file itself.
      disk.delete(pathOf(group, file));
    }
  }

  /** Durably deletes a replica's filters. Blocks on the disk. */
  public static void deleteAll(Disk disk, GroupId group) {
    if (disk.exists(folderOf(group))) {
      disk.delete(folderOf(group));
      disk.syncFolder(group.folder());
    }
  }

  private static String folderOf(GroupId group) {
    return group.folder() + "/people";
  }

  private static String pathOf(GroupId group, Partition.Segment file) {
    return folderOf(group) + "/" + file.firstIndex();
  }

  /** Adds everyone who was looked up, but for those erased up to a ledger position. */
  void add(KeyBatch people, long cleanThrough) {
    for (int entry = 0; entry < people.size(); entry++) {
      if (people.outcome(entry) != KeyBatch.Outcome.ERASED
          || people.erasedAt(entry) > cleanThrough) {
        for (int probe = 0; probe < PROBES; probe++) {
          bits.set(bit(people.hi(entry), people.lo(entry), probe));
        }
      }
    }
  }

  /** Whether the file may name anyone erased after one ledger position, up to another. */
  boolean mayNameErased(Keys keys, long after, long through) {
    for (long position = after + 1; position <= through; position++) {
      if (mayName(keys.tombstoneAt(position))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayName(KeyId id) {
    for (int probe = 0; probe < PROBES; probe++) {
      if (!bits.get(bit(id.hi(), id.lo(), probe))) {
        return false;
      }
    }
    return true;
  }

  private int bit(long hi, long lo, int probe) {
    return (int) Math.unsignedMultiplyHigh(hi + probe * lo, size);
  }

  /** Whether some event in the file belongs under the quarantine key. */
  boolean namesNobody() {
    return namesNobody;
  }

  void noteNobodysEvent() {
    namesNobody = true;
  }
}
