# shelves-4: erasures didn't wait for a `sealed` consumer that came during the second migration, or had gone before it

**Found by** the tester of the late fixes (a model), on real processes.

**How it showed.** A consumer was declared after `migrate readers`, and kept a wrongly sealed record. Its person became `erased`, and the reader library still opened her name.

**Cause.** The fix of hunch-20 listed only the consumers that were `sealed` as the migration began.

**Fix.** The old generation is marked as suspect, and a consumer that is declared `sealed` before its retirement is listed in the same transaction. A consumer that is removed, or declared `open`, is remembered as once `sealed` until `consumer purged`, and is listed with the others.

**Tests.** `AmendmentTest.soItDoesIfItIsDeclaredDuringTheMigration` and `soItDoesIfItWasDeclaredOpenOrRemovedBeforeTheMigration`.

**Cost.** Two small tables in the metadata.

**Later.** A takeover lost the new record, which is [vaults-3](../backup/vaults-3-takeover-forgot-a-sealed-consumer.md). Consumers that earlier releases removed are [hunch-122](hunch-122-sealed-consumer-removed-before-the-upgrade.md).
