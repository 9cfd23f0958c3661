# hunch-126: trimming a wrongly sealed event let erasures finish while it was on the disks

**Found by** the fixer of hunch-120 (a model), in looking for the same mistake elsewhere.

**How it showed.** A search found a name in the clear, and erasures waited. After a trim of that event, its person became `erased`, though the disks still showed the name.

**Cause.** The search was repeated from the partition's new start, and found nothing. But a file stays until all its events have gone, and a node that is down deletes nothing. Retention had the same effect, by reading.

**Fix.** A find stands if the stream has deleted any events. The next migration ends it, as the manual says.

**Test.** `AmendmentTest.whatWasFoundHoldsErasuresWhileATrimLeavesItOnTheDisks`. `soItDoesOnceTheStreamHasDeletedWhatWasFound` relied on the trim alone, and now migrates too.

**Cost.** Retention no longer ends that wait by itself.

**Still open.** An event that was trimmed before any search saw it stays in such a file too, and `AmendmentTest.soDoesWhatATrimLeftThereBeforeTheSearch` is expected to fail.
No code was tried. A search reads only from the partition's start, and replicas cut their files at different places, so each would have to read its own.
