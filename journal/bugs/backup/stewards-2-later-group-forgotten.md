# stewards-2: a takeover forgets a later `--start latest` group (partly open)

**Found by** the tester of the fixes to takeovers (a model).

**How it showed.** A group began after the backup. After a takeover it got only the second of two new events. That took either a second takeover from the same backup, or 100 other groups that began before it had committed.

**Cause.** An heir didn't copy `BegunGroups`. And that row keeps only a stream's latest 100 groups.

**Fix.** The fence copies the groups into the heir's metadata.

**Test.** `SuccessionTest.aSecondTakeoverStillKnowsAGroupThatBeganAtTheLatest`.

**Still open.** The limit of 100, which `testing/bugs/backup/stewards-2.py` shows. No fix has been tried. Without a limit, throwaway groups would grow the metadata for ever, so a name should go when its group's offsets do.
