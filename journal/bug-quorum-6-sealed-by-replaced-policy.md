# quorum-6: a recovered partition sealed appends by a policy that had been replaced

**Found by** the tester of the core (a model).

**How it showed.** A producer was retrying while `partition recover-all` ran. In 10 of 24 partitions its event was sealed as before an amendment, and a seller's value went with the buyer's erasure.

**Cause.** Fetches waited for the ordered policy, and appends only for the marker. The gap lasted until the next tick, 250 ms at most.

**Fix.** A partition that seals refuses appends, retriably, while it lacks the ordered policy.

**Test.** `CatchUpTest.itSealsNothingByAPolicyThatItKnowsToBeReplaced`.

**Cost.** At each amendment, or second migration, producers may retry once.
