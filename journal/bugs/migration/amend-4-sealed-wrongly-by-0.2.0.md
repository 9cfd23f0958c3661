# amend-4: what 0.2.0 left in the clear was served after the upgrade, and its person became `erased`

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** Events that 0.2.0's sealer had misread kept their addresses. No copy was listed, and `migrate run` with the same policy had nothing to do. amend-5 is the same for an assignment that a second migration had ignored.

**Cause.** Only amended streams were searched, and not for clear parts of a value.

**Fix.** Every stream that has a policy at the switch is searched whole, once. The search opens each event as if everyone were erased, and asks the policy whether anything personal is left. What it finds is listed as a copy, and the same policy then starts a migration.

**Test.** `AmendmentTest.whatAnEarlierReleaseLeftInTheClearHoldsErasuresUntilTheSamePolicyMigratesIt` and `erasuresWaitForTheSearchOfWhatAnEarlierReleaseSealed`.

**Cost.** One background read and decryption of every sealed stream after the upgrade, during which erasures wait at `key-destroyed`. The first version didn't make them wait, and so could still say `erased` falsely. Until a stream is found sound or migrated, its reads are masked by its policy too, which scans each event once more. See also [rescue-2](rescue-2-finding-missed-by-search.md) and [rescue-3](../backup/rescue-3-earlier-backups-unsearched.md).
