# almanacs-1: a second recovery gave acknowledged offsets to other events

**Found by** the tester of the core and its recorded histories (a model).

**How it showed.** A partition was recovered, and took 100 appends. Its survivor was then put back to an image, or lost and replaced by a repaired replica, and the partition was recovered again. The same 100 offsets went to other events, and a consumer missed them.

**Cause.** A recovery's number fixes its terms and how far its offsets skip. The survivor counted from its own term and from the keepers' notes, and a recovery's first leader leaves no note. Shards of groups and of transactions have no notes at all.

**Fix.** The survivor takes its number from the metadata before it leads (`RecoveryCount`), so no two recoveries of a group share one. It covers all three kinds of group.

A note for the recovery's own term was the smaller change, and was not taken. It is left only at the first append, so an idle first survivor could still come back and depose the second. Nor would it help the shards.

**Cost.** One change of the metadata for each recovered group. A recovery that fails after that wastes its number, so the next skips further. A survivor on 0.4.0 takes no number.

**Test.** `PartitionRecoveryTest.aSecondRecoveryOverrulesAFirstThatItsSurvivorNeverSaw`.
