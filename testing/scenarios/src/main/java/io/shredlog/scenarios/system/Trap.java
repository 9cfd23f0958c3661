package io.shredlog.scenarios.system;

/**
 * The executions that broke earlier drafts of the design. Each is counted when its dangerous
 * situation is seen to arise, in messages, on disks or in the nodes' public state.
 */
enum Trap {
  OLD_DISK_VOTES(
      "an old disk and a stale replica, both lacking a committed entry, were a majority"),
  HIDDEN_RUN("a node ran where no witness but its partner heard it, and was put back to an image"),
  ABSENT_WITNESSES("an image was put back among witnesses that had been frozen since it was taken"),
  FORGED_ENVELOPE("history that looks like an envelope was read from the new stream"),
  DEPOSED_SHARD_LEADER(
      "a deposed shard leader was fed the tombstone of a key that its successor made"),
  THREE_ZONES("four keepers were in three zones"),
  LATE_SHARE("a share arrived after its keeper had confirmed its destruction"),
  LATE_COMMIT("a keeper learnt of a commit while it held a share of a later generation"),
  REPLACED_KEEPER("a key was reported destroyed while a replaced keeper still had a share"),
  COLD_PAGE("the last of a whole new set of keepers needed a page from before the first"),
  ERASURE_STORM("a storm kept every lease holder behind the ledger for a lease period"),
  OVERTAKEN_KEY("a key reached a node after its tombstone"),
  OPENED_TAIL("an answer that was opened before an erasure was sent after key-destroyed"),
  UNKNOWN_LEASE("a new ledger leader took a tombstone while a lease it never saw was valid"),
  UNSCRUBBED_PEER("a scrubbed replica asked an unscrubbed one for a repair"),
  MISSING_RANGE("a reader came to a range that the leader lacked"),
  DEPOSED_LEADER_FETCH("a fetch reached a deposed leader that lacked acknowledged events"),
  LOST_HISTORY("someone whose key was only in the lost history was erased after a takeover");

  private final String situation;

  Trap(String situation) {
    this.situation = situation;
  }

  String label() {
    return "trap: " + situation;
  }
}
