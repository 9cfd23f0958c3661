# moves-1: a migration destroyed kept values by moving them to another kept purpose

**Found by** the model that fixed trials-7, by reading, and then in the simulator.

**How it showed.** Someone was erased with `warranty` kept. She had no `tax` values, so her id for that got a tombstone. A migration that gave her values to `tax` was accepted.

**Cause.** Nothing compared a new policy with the keeps that stand.

**Fix.** The readers step has the ledger look for anyone who keeps a move's first purpose and never kept its second (`LossCheck`). Moving values to a purpose that isn't kept is still allowed, since that says they need not stay.

**Test.** `MovingValuesTest.keptValuesAreNotMovedToAKeptPurposeThatTheirPersonHasNoKeyFor`.

**Cost.** Such a migration waits for those people's dates, even if their values are in other streams. The search takes one call for each 20,000 tombstones and move.
