# sextons-4: a consumer that was removed and declared again skipped deleted events

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it showed.** Its namesake wanted the types that were trimmed, and was not told that it was out of range. 0.4.0 told it. An undeclared namesake skipped them too.

**Cause.** Since couriers-7's fix, `Absent.fromByConsumer` went by name, and outlived the declaration.

**Fix.** A consumer's row gets a random id when it is first given types, and partitions keep their note under that. The id goes with the row through new declarations, backups and takeovers, and ends with it. Only rows from before the switch to 0.5.0 go by name, and there is no note from before then.

**Not taken.** Striking the name from each partition at the removal would need every leader, and backups would bring it back. A count of removals would need a row for ever, and its own road through a takeover.

**Elsewhere.** With that alone, the second test still failed. The leader remembers, by name, where a consumer found nothing that it wants, and that took in the deleted events which it had been let past. Such a stretch now begins at the log's start.
The metadata's other rows of a consumer go with it, or say who was given personal data and must stay. `abandoned-groups` outlived a consumer wrongly: see executors-2.

**Test.** `WiderFilterTest.aNamesakeIsToldOfWhatItMissed` and `aNamesakeKeepsItsOwnPlaceUntilItIsRemovedToo`.

**Cost.** 16 characters for each filtered consumer, in its row and in each `Absent` command.
