# known-7: a stranded consumer's alarm ended when the cluster restarted

**Found by** a search of the manual's limits, and the tester of the console (console-3), both models.

**How it showed.** `consumer-stalled` never came back after a restart. Outside a migration, a change of leader was enough to make stopped consumers look well.

**Cause.** Positions were only in memory, and were shared with followers only during a migration.

**Fix.** Leaders share every stream's positions, and each node saves them (`SavedPositions`). `consumer lag` and the console name the consumers that have none. Watching every known consumer from its commit was rejected: many never commit, and one that reads only some partitions would raise false alarms.

**Test.** `WatchTest.aStallIsReportedAgainAfterEveryNodeRestarts` and `lagOutsideAMigrationOutlivesItsLeaderAndNamesThoseWhoNeverFetched`.

**Cost.** One new file on each log node, rewritten every 3 s while positions change, and less often past 15,000 of them.

As the manual says, a consumer that is far behind but moving raises no alarm.
