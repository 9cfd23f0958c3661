package io.shredlog.erasureapi;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.Purge;
import io.shredlog.cluster.marks.ScrubTurn;

/** Why a stream's disks are not yet clean of someone. Those that need an operator come first. */
enum DiskWait {
  POLICY("the stream has no policy"),
  PURGE(
      "it may have events that were deleted before the stream was classified, until its node has caught up and their files have gone, or it is written off"),
  WRITERS("scrubbed from `migrate writers` on"),
  RETIREMENT("until `migrate retire`"),
  BACKFILL("the scrub waits up to an hour for the backfill, or for `shredlog migrate pause`"),
  SCRUB("until it is scrubbed or deleted");

  private final String words;

  DiskWait(String words) {
    this.words = words;
  }

  String words() {
    return words;
  }

  static DiskWait of(Rows rows, StreamInfo stream) {
    if (stream.policy() == null) {
      return Purge.find(rows, stream.id()) == null ? POLICY : PURGE;
    }
    if (!stream.migrating()) {
      return SCRUB;
    }
    if (stream.oldestGeneration() > 0) {
      return RETIREMENT;
    }
    ScrubTurn turn = rows.get(ScrubTurn.TABLE, stream.id());
    if (turn == null) {
      return WRITERS;
    }
    return turn.afterBackfill() ? BACKFILL : SCRUB;
  }
}
