# hunch-126: trimming a wrongly sealed event let erasures finish while it was on the disks

**Found by** the fixer of hunch-120 (a model), in looking for the same mistake elsewhere.

**How it showed.** A search found a name in the clear, and erasures waited. After a trim of that event, its person became `erased`, though the disks still showed the name.

**Cause.** The search was repeated from the partition's new start, and found nothing. But a file stays until all its events have gone, and a node that is down deletes nothing. Retention had the same effect, by reading.

**Fix.** A find stands if the stream has deleted any events. The next migration ends it, as the manual says.

**Test.** `AmendmentTest.whatWasFoundHoldsErasuresWhileATrimLeavesItOnTheDisks`. `soItDoesOnceTheStreamHasDeletedWhatWasFound` relied on the trim alone, and now migrates too.

**Cost.** Retention no longer ends that wait by itself.

## Events that were deleted before any search

**How it showed.** The same, for an event that was trimmed before the upgrade. The search never saw it.

**Cause.** Only the leader searched, and only from the partition's start. Replicas cut their files at different places, and one that is down has deleted nothing.

**Fix.** If the leader finds nothing in a partition that has deleted events, every replica searches the deleted events in its own files (`RemainsSearch`): the head of its log, the head of a range file, copies that a hold once kept, and assigned events. They are judged as an earlier release's backup is, since the partition has forgotten their assignments. A find is treated as any other.

**Rejected.** Holding erasures for every stream that has deleted events would have every stream with retention migrated again, sound or not. Dropping the heads would mean rewriting range files, which are the same on every replica and never change.

**Test.** `AmendmentTest.soDoesWhatATrimLeftThereBeforeTheSearch`, and `RemainsTest`. `EarlierBackupsTest.noLaterBackupTakesOverTheKeyOrTheChunksOfOneThatIsUnsearched` relied on the bug, and now has the trim delete the file.

**Cost.** Each replica of such a partition reads its log once more, since a hold's copy may be anywhere in it. It opens only the deleted events. The search, and so erasures, wait for a replica's node that is down, until it returns or is removed. The disk of a removed node is not searched.
A deleted event that was assigned only to people whom it names may count as a find, as in a backup. There is one more message between nodes, `migration.remains`, which is sent only after the switch.
