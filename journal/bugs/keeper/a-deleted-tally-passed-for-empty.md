# A deleted tally passed for a sound, empty one

**Found by** the tester of the log's files (a model), as a lead from reading.

**How it showed.** A keeper whose `tally` had been deleted started with an empty one, and counted as having forgotten nothing. With more faults, a book could have closed without a slot that had been given out.

**Cause.** A keeper that has recorded nothing has no such file either.

**Fix.** An empty file, `had-tally`, follows the first write, or the first start on an earlier release's tally. Beside it, a missing tally is a damaged one. The patrol still doesn't read the tally: a running keeper answers from memory, and the next start finds the damage.

**Test.** `TallyFileTest.norIsOneThatHasBeenDeleted`.

**Cost.** None.
