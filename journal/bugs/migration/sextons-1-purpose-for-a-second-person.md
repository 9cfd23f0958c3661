# sextons-1: a migration that gives a second person a purpose destroys damaged events (open)

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it shows.** Buyers have `marketing`, and a held seller has withdrawn it. A migration that gives sellers that purpose succeeds, and their damaged event's value is null.

**Cause.** `PurposeMoves.addsKeys` asks whether any earlier role had the purpose, whoever its person is, so nothing is searched.

**Fix.** None has been tried.

**Test.** `testing/bugs/migration/sextons-1.py`.
