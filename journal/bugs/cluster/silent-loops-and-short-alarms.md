# Background work failed in silence, and two alarms did not last as long as their cause

**Found by** reading every repeating loop and every alarm against the manual (a model).

**How it showed.** About twenty loops dropped a refusal and tried again, with no word to anyone. Among them were moving audit records, revoking backups, expiring the erasure topic's ids, scrubs, confirming a retired stream's deletion, and opening a replica on a full disk.
`import-mismatch` lasted an hour, and an audit's `unreadable` a day, in one node's memory. A restart ended either while its cause stood.

**Fix.** Each such loop passes its tries to `Alarms.watch`. Work whose every try has failed for a minute raises `work-failing`, with the last reason, until a try succeeds.
An import's row now holds the type that differed, and raises both of its alarms. A live event that an audit can't open is noted in the table `unopenable`, and its leader tries it every 5 s until it opens or is gone.

**Left as they are.** A move that waits for its learner is not watched, since a long copy is refused for minutes; the cluster is not `healthy` meanwhile. `fenced` never ends.

**Hangs, and past events.** At first a try that never ended raised nothing, and a restart ended `consumer-missed-type`, `consumer-wrong-stream`, `damaged-range` and `revocation-undone`, which report a past event for a stated time.
A try that has gone on for an hour now raises `work-failing`. A shorter time would be a false alarm for a long scrub. Those four are kept in a file of their node within a second (`PastAlarms`).

**Tests.** `FailingWorkTest`, `PastAlarmsTest`, `StoredRowsTest.aMismatchIsAlarmedAboutForAsLongAsItsRowStands` and `AuditTest.aLiveEventThatDoesNotOpenIsReportedThoughNobodyReadsIt`.
Twelve alarms that no test raised by name now have one, such as in `KeeperAlarmsTest`, and the tests of the others go on to their end. `import-mismatch` is tested from the import's row, not from a source that differs.

**Cost.** A new table, a new file, and a new field in an import's row, which older releases ignore.
