# quorum-6: a recovered partition sealed appends by a policy that had been replaced

**Found by** the tester of the core (a model).

**How it showed.** A producer was retrying while `partition recover-all` ran. In 10 of 24 partitions its event was sealed as before an amendment, and a seller's value went with the buyer's erasure.

**Cause.** Fetches waited for the ordered policy, and appends only for the marker. The gap lasted until the next tick, 250 ms at most.

**Fix.** A recovered partition that seals refuses its first appends, retriably, while it lacks the ordered policy. At first every partition did, which was [remade-7](remade-7-amendment-refused-appends.md).

**Test.** `CatchUpTest.onlyAfterARecoveryDoAppendsWaitForTheOrderedPolicy`.

**Cost.** After a recovery, producers may retry once more.
