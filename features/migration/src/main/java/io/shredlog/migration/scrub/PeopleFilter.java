package io.shredlog.migration.scrub;

import io.shredlog.env.Codec;
import io.shredlog.env.Disk;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Release;
import io.shredlog.env.StoredFormat;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partition;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A Bloom filter of the key ids that a scrub of one plaintext file asks about. They are keyed
 * hashes, and those of people whom the file is clean of are left out. It is only a cache.
 */
public final class PeopleFilter {
  /** What a filter was made from. If any of it differs, a scrub might ask about other ids. */
  record Source(long fileId, long fileBytes, int policyVersion, String release) {
    static Source of(Partition.Segment file, int policyVersion, Release inUse) {
      return new Source(
          file.fileId(),
          file.bytes(),
          policyVersion,
          Release.CURRENT.version() + " as " + inUse.version());
    }
  }

  private record Stored(Source source, boolean namesNobody, byte[] words) {}

  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("MPPL", 1, Codec.cbor(Stored.class));

  private static final String FOLDER = "/people";

  /** A sixteenth of the file, which is 25 bits for an event of 50 stored bytes. */
  private static final int FILE_BYTES_PER_WORD = 128;

  private static final int FEWEST_WORDS = 64;
  private static final int MOST_WORDS = 1 << 20;

  /** Each half of an id picks one word, and four bits in it. */
  private final long[] words;

  private boolean namesNobody;

  /** An empty filter for a file. */
  PeopleFilter(Partition.Segment file) {
    words = new long[Math.clamp(file.bytes() / FILE_BYTES_PER_WORD, FEWEST_WORDS, MOST_WORDS)];
  }

  private PeopleFilter(Stored stored) {
    words = new long[stored.words().length / Long.BYTES];
    ByteBuffer.wrap(stored.words()).asLongBuffer().get(words);
    namesNobody = stored.namesNobody();
  }

  /** The saved filter of a file as it is now, if there is one. Blocks on the disk. */
  static Optional<PeopleFilter> read(
      Disk disk, GroupId group, Partition.Segment file, int policyVersion, Release inUse) {
    try {
      return FORMAT
          .read(disk, pathOf(group, file))
          .filter(stored -> stored.source().equals(Source.of(file, policyVersion, inUse)))
          .map(PeopleFilter::new);
    } catch (StoredFormat.DamagedException _) {
      return Optional.empty();
    }
  }

  /** Saves this as the filter of a file. Blocks on the disk. */
  void write(Disk disk, GroupId group, Partition.Segment file, int policyVersion, Release inUse) {
    var bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    var stored = new Stored(Source.of(file, policyVersion, inUse), namesNobody, bytes.array());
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

  /** Throws if a later release wrote any of a partition's filters. Blocks on the disk. */
  public static void refuseNewer(Disk disk, Partition partition) {
    String folder = partition.folder() + FOLDER;
    disk.list(folder).forEach(name -> FORMAT.refuseIfNewer(disk, folder + "/" + name));
  }

  private static String folderOf(GroupId group) {
    return group.folder() + FOLDER;
  }

  private static String pathOf(GroupId group, Partition.Segment file) {
    return folderOf(group) + "/" + file.firstIndex();
  }

  /** Adds everyone who was looked up, but for those erased up to a ledger position. */
  void add(KeyBatch people, long cleanThrough) {
    for (int entry = 0; entry < people.size(); entry++) {
      if (people.outcome(entry) != KeyBatch.Outcome.ERASED
          || people.erasedAt(entry) > cleanThrough) {
        set(people.hi(entry));
        set(people.lo(entry));
      }
    }
  }

  /** The same rules, which also add the earlier spellings whose erasure entries they ask about. */
  StreamRules noting(StreamRules rules, long cleanThrough) {
    return new StreamRules(
        rules.policy(),
        rules.hasher(),
        rules.quarantineKey(),
        (hi, lo) -> {
          long erasedAt = rules.erasureEntries().erasedAt(hi, lo);
          if (erasedAt == 0 || erasedAt > cleanThrough) {
            set(hi);
            set(lo);
          }
          return erasedAt;
        },
        rules.schemas(),
        rules.assigned(),
        rules.release(),
        rules.epochDay());
  }

  /** Whether the file may name anyone erased after one ledger position, up to another. */
  boolean mayNameErased(Keys keys, long after, long through) {
    for (long position = after + 1; position <= through; position++) {
      KeyId id = keys.erasureEntryAt(position);
      if (has(id.hi()) && has(id.lo())) {
        return true;
      }
    }
    return false;
  }

  private void set(long half) {
    words[wordOf(half)] |= bitsOf(half);
  }

  private boolean has(long half) {
    return (words[wordOf(half)] & bitsOf(half)) == bitsOf(half);
  }

  private int wordOf(long half) {
    return (int) (((half >>> 32) * words.length) >>> 32);
  }

  private static long bitsOf(long half) {
    return (1L << (half >>> 1))
        | (1L << (half >>> 7))
        | (1L << (half >>> 13))
        | (1L << (half >>> 19));
  }

  /** Whether some event in the file belongs under the quarantine key. */
  boolean namesNobody() {
    return namesNobody;
  }

  void noteNobodysEvent() {
    namesNobody = true;
  }
}
