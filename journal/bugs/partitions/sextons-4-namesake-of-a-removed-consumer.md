# sextons-4: a consumer that is removed and declared again skips deleted events (open)

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it shows.** Its namesake wants the types that were trimmed, and is not told that it is out of range. 0.4.0 told it.

**Cause.** Since couriers-7's fix, `Absent.fromByConsumer` goes by name, and outlives the declaration.

**Fix.** None has been tried.

**Test.** `testing/bugs/partitions/sextons-4.py`.
