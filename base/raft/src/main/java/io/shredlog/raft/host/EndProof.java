package io.shredlog.raft.host;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskId;

/**
 * Tells the disk that a process left at its end from an image that was made while it ran. A witness
 * can't, since a firewall refuses connections just as the machine of a dead process does.
 *
 * <p>A clean stop says so on the disk. For a kill, each count is first noted in the machine's
 * memory, which no image has.
 */
final class EndProof {
  private final Disk disk;
  private final String name;
  private final boolean found;

  /** Blocks. */
  EndProof(Disk disk, DiskId id, StoredCount atBoot) {
    this.disk = disk;
    name = id.toString();
    long unsaved = disk.readNote(name) - noteOf(atBoot);
    found = atBoot.run() == 0 || unsaved == 0 || unsaved == 1;
  }

  /** Whether the last run is known to have ended at the count that the disk had at boot. */
  boolean wasFound() {
    return found;
  }

  /** What a clean stop saves. */
  StoredCount atStop(StoredCount last) {
    return mayLeaveProof(last) ? last.stopped() : last;
  }

  /** Comes before each count is saved. Blocks. */
  void note(StoredCount next) {
    disk.leaveNote(name, next.run() != 0 && mayLeaveProof(next) ? noteOf(next) : 0);
  }

  /** A count was not saved, so the run may go on unseen for any time. Blocks. */
  void withdraw() {
    disk.leaveNote(name, 0);
  }

  /** The end of a run that began on an image, and never got past the doubt, proves nothing. */
  private boolean mayLeaveProof(StoredCount count) {
    return found || !count.inDoubt();
  }

  private static long noteOf(StoredCount count) {
    return count.run() + count.count();
  }
}
