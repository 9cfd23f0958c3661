# cinders-1: receipts left out the consumers of a stream that was deleted before the switch

**Found by** the tester of the fixes to erasures' waits (a model), on real processes. The tester of the operator's tools (a model) had seen the same of `open` consumers that 0.2.0 had removed.

**How it showed.** 0.2.0 sealed a name under the wrong key, and a `sealed` consumer kept the record. The stream was deleted in the middle of the upgrade. Her receipt named nobody, and the reader library still opened her name.

**Cause.** Only the audit trail tells of such consumers, and it was consulted only for the `sealed` ones of streams that existed at the switch.

**Fix.** Receipts name every consumer that the trail declares for a deleted stream, and every one that it declares `open` and no longer is.

**Tests.** `AmendmentTest.receiptsNameTheConsumersOfAStreamThatWasDeletedBeforeTheSwitch` and `andAnOpenOneThatAnEarlierReleaseRemoved`.

**Cost.** A consumer of a deleted stream that had no personal data is named too, until `consumer purged`.

**Still open.** The trail is read only if a stream with a policy is left at the switch, which was not so in the finder's script. That is how a new cluster is told from an upgraded one. Reading it always would have every new cluster's first erasures wait for that, and there was no time to test it.
`evenIfNoStreamWithAPolicyIsLeft` is expected to fail.
