# ferries-9: the plan passed though promotion would be refused

**Found by** the tester of moves from Kafka (a model).

**How it showed.** A group had been deleted at the source. The refusal came only once all writers had stopped.

**Cause.** The plan asked about neither groups' positions nor stopped imports.

**Fix.** It reports both. It waits for the next routine copy of positions, and leaves out the doubts that any busy group has now and then.

**Test.** `PromotionObstaclesTest.aGroupThatWasDeletedAtTheSource` and `anImportThatHasStopped`.

**Cost.** A new call between nodes, from the switch to 0.5.0.
