# tools-13: `healthy` did not wait for a keeper's share

**Found by** the tester of the operator's tools (a model).

**How it showed.** Keepers' disks were replaced in turn, each after `healthy`, faster than the keyring was copied. The master key was locked for good.

**Cause and fix.** As in [tools-1](../migration/tools-1-healthy-without-history.md). A keeper is whole only if it held the share and every page when a leader last told this process the root. One that lacks them for 3 s raises `keeper-behind`.

**Test.** `HealthyTest.aKeeperOnAnEmptyDiskIsNotHealthyUntilItHoldsTheRoot`. **Cost.** `healthy` waits for the keyring's copy.
