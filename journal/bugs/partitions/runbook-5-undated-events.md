# runbook-5: retention deleted new events that had no timestamp

**Found by** the tester of the migration's runbook (a model).

**How it showed.** Migrated history had events of 2017 and then today's, with no timestamp. A retention of a year deleted all at once.

**Cause.** Files and ranges are known by their latest timestamp. `Retention` looked for undated ranges only at the start of history, and could not see an undated event among old ones at all.

**Fix.** `UndatedEvents` reads what is about to expire by time, and retention stops at the first undated event until that has been there for the period. A flag in each file would be cheaper, but would say nothing of the files already stored.

**Test.** `UpkeepTest.anUndatedEventAmongOldOnesStaysUntilItHasBeenHereForThePeriod`.

**Cost.** A leader reads expiring files once, without keys, on the bulk threads. It skips what it appended itself under a retention by time, since undated events were refused then.
