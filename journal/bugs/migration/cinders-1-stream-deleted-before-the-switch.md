# cinders-1: receipts left out the consumers of a stream that was deleted before the switch

**Found by** the tester of the fixes to erasures' waits (a model), on real processes. The tester of the operator's tools (a model) had seen the same of `open` consumers that 0.2.0 had removed.

**How it showed.** 0.2.0 sealed a name under the wrong key, and a `sealed` consumer kept the record. The stream was deleted in the middle of the upgrade. Her receipt named nobody, and the reader library still opened her name.

**Cause.** Only the audit trail tells of such consumers, and it was consulted only for the `sealed` ones of streams that existed at the switch.

**Fix.** Receipts name every consumer that the trail declares for a deleted stream, and every one that it declares `open` and no longer is.

**Tests.** `AmendmentTest.receiptsNameTheConsumersOfAStreamThatWasDeletedBeforeTheSwitch` and `andAnOpenOneThatAnEarlierReleaseRemoved`.

**What was left.** 0.3.0 read the trail only if a stream with a policy was left at the switch, which is how it told an upgraded cluster from a new one.
Now `Founding` marks a new cluster, and every other reads its trail once more at the switch to 0.4.0 (`EarlierRecipients`). Receipts wait for that. The test is `evenIfNoStreamWithAPolicyIsLeft`.
Nothing recorded a deleted stream's undeclared consumers, so one name in brackets stands for them.

**Tried.** Nothing in the trail says which release wrote an event, so a cluster that 0.3.0 founded can't be spared. Streams that were said to have no personal data are left out.

**Cost.** In an upgraded cluster, receipts name even the `sealed` consumers of deleted streams, and that name in brackets, until `consumer purged`.
