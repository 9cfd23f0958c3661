package io.shredlog.imports;

import io.shredlog.env.Words;

/** What a topic's applications may need, and its stream lacks. Only the operator can tell. */
public enum MissingFeature {
  COMPACTION(
      "The topic is compacted and its stream is not, so it would keep every old value, and Connect would refuse it. See `shredlog stream alter --compact`."),
  RETENTION(
      "By its retention or compaction, the stream would delete events that the topic keeps. `shredlog stream import-status` names the settings. See `shredlog stream alter`."),
  GROUP_PROTOCOL(
      "Shredlog has no share groups, and no group.protocol=streams. Change their applications to consumer groups, and delete a share group at the source."),
  TRIMMED_TOMBSTONES(
      "The source has trimmed rows that are here, and a later gap may have been a tombstone of one. A deleted row could come back. To be sure that none does, import into a new stream.");

  private final String consequence;

  MissingFeature(String consequence) {
    this.consequence = consequence;
  }

  public String objection() {
    return "%s To promote it all the same, give --without %s."
        .formatted(consequence, Words.of(this));
  }
}
