# sextons-1: a migration that gives a second person a purpose destroys damaged events

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it showed.** Buyers have `marketing`, and a held seller has withdrawn it. A migration that gives sellers that purpose succeeds, and their damaged event's value is null.

**Cause.** The stream was searched only if a comparison of the two policies found a new key. That asked whether any earlier role had the purpose, whoever its person was.

**Fix.** The comparison is gone. Any change of policy is searched if either has purposes, since a further id or another type path can also give an event a key. A better comparison was not tried for that reason.

**Test.** `PolicyPairsTest.norWhenASecondPersonGainsTheFirstOnesPurpose`, and that class's seeded pairs of policies.

**Cost.** Every such migration, and every amendment during it, reads the stream first and needs 0.5.0 on every node.
