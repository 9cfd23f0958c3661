# spanners-5, scrolls-3, wedges-7, wedges-4, wedges-8: deletions came back with an older log

**Found by** the testers of the operator's tools, of recorded histories and of the leads (models), on real processes.

**How it showed.** What a job had purged with `DeleteRecords` was served again after `partition restore` (spanners-5, scrolls-3) or a restore from images (wedges-7). So was what retention had deleted, once it was lengthened (wedges-4). And a trim that was repeated deleted a quarantined event under a hold that had been placed since (wedges-8).

**Cause.** Only an operator's trim was saved in the metadata, and its repeat took a check from before the disaster for good.

**Fix.** [Every deletion is saved](../../saving-deletions.md), and one path repeats them all before the partition serves.

**More of the same kind,** found while fixing.

- On a stream with no policy, a repeat deleted everything, whoever had been held since. It now waits for the release, and the partition serves meanwhile.
- A log that lacked the stream's latest policy searched for held people by its older one. The repeat now waits for the policy.
- The lead that fetches were served purged events just after the answer was real. With a held event before them the start doesn't move, and cached pages lived for 3 s more. Pages below the expired offset are now cached by it.

**Tests.** `RecoveredTrimsTest`, and `HoldsTest.whatAPurgeTakesFromBetweenThemIsNotServedFromACache`. The `recovery` seeds now use both kinds of trim (`Trims`): before the fix, 24 of seeds 0 to 59 failed.

**Cost.** One commit of metadata for each purge, and at most one a second for each partition that expires, gathered by node. A purge fails retriably if the controller goes away before it is saved. Leaders save what 0.6.0 had deleted when they first lead.
