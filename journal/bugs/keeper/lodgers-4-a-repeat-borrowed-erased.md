# lodgers-4, nieces-8: a new request borrowed an old one's `erased`

**Found by** the testers of the privacy desk and of earlier leads (models).

**How it showed.** 17 was erased. A second migration began, or a plaintext stream arrived, and she asked again. The answer was `erased` at once, with a final receipt (lodgers-4). Erasing `17.0` after `17` got such a receipt while it still waited (nieces-8).

**Cause.** A repeat had no position of its own. And `RepeatWriter` took someone for a repeat by their last id alone.

**Fix.** A repeat notes the ledger's end after its own command, and takes its state, times and write-offs from there. A command that would write nothing writes one entry, which waits for plaintext and has no notice. With no reference, that is done only if a copy may hold her. Someone is a repeat only if all their ids have entries. See [the design](../../stand-ins-and-repeats.md).

**Test.** `RepeatedRequestTest`, and `ErasureTopicTest.aRepeatHasNoNoticeAndIsConfirmedByTheFirstOnes`. Two tests in `ListsOfPeopleTest` asserted the borrowed state and time, and were replaced.

**Cost.** A repeat under a new reference takes a tombstone, and waits behind earlier requests. A snapshot that has one is at version 7. Consumers are not told again. So if any copy was listed, even a written-off one, its receipt confirms them only after `consumer purged`: they may have read her there since the first notice.
