# hunch-100: a cluster that had taken over switched to 0.3.0 without its keepers

**Found by** the fixer of keys and recoveries (a model), following a lead: while keepers that were taken over run an earlier release, a restore from images forgets a later migration.

**How it showed.** A cluster took over under 0.2.0, and its log nodes were upgraded before the keepers. It said that it was healthy and on 0.3.0, with no alarm, but `erase` and `hold add` hung.

**Cause.** Keepers that are not yet adopted are no members, so the switch didn't wait for them. The cluster then sent them requests that they can't read, and counted on them to hold its metadata.

**Fix.** The switch waits until most of the borrowed keepers answer, and none that runs is older. `work-failing` names those. One that is down holds nothing up, as it can't be replaced before the adoption.
A takeover by this release already refuses older keepers, so a cluster that has switched always has keepers that hold its metadata.

Until the switch, a restore from images can still forget a migration, as it does in 0.2.0 and in any unfinished upgrade. Keepers of that release can't give the metadata back.

**Test.** `ReleasesTest.aBorrowedKeeperOfAnEarlierReleaseHoldsItUpButOneThatIsDownDoesNot`.

**Cost.** Such a cluster switches later.
