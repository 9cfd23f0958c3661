# lead-8, lead-9 and lead-10: the search after an upgrade, and the disks that it did not read

**Found by** testers and fixers (models), from reading. A reviewer of the known issues (a model) showed lead-8 on real processes.

## lead-8: a lost disk

**How it showed.** Release 0.2.0 sealed Ada's name under Bob's key. A node was lost with that event, and the others trimmed it. After the upgrade she was `erased`, and no copy was listed.

**Cause.** The search asks the present replicas. A sealed stream's lost disks are listed only when a migration begins, and none was needed, since nothing was found.

**Fix.** A search that finds nothing in a stream that has deleted or lost events lists each lost disk that ever held the stream. Erasures wait for its write-off. If nothing was deleted, the present disks have all that the lost one had, so it is sound too.
At the switch to 0.4.0, a stream with a lost disk is searched again unless its earlier search saw every event.

**Tests.** `RemainsTest.aLostDiskThatMayHaveADeletedEventHoldsErasuresUntilItIsWrittenOff` and the two after it.

**Cost.** One write-off for each such disk. Release 0.3.0 did not record why it searched a stream, so one that was only amended may ask for that too.

## lead-9: a replica that lags

**How it showed.** In the simulator, a replica had the wrong event in its log, and was cut off before it heard of the commit. The others trimmed it. Its search ended at what it had applied, and the erasure was `erased`.

**Fix.** A replica refuses to search until it has applied the deletion that the leader saw, which comes after every event concerned. Sending the leader's commit index would do the same, but needs a new field in a call between nodes.

**Test.** `RemainsTest.aReplicaThatHasYetToApplyTheEventDoesNotEndTheSearch`.

## lead-10: a deleted event whose schema is missing

The suspicion was that the search waits for ever, and says nothing. It is no bug. The search rightly waits, each try raises `unknown-schema` through the replica's own look-up, and `schema add` ends the wait.
`RemainsTest.aDeletedEventWhoseSchemaIsMissingRaisesTheAlarmThatSaysSo` passed with no change.
