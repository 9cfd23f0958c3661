# ends-2: an erasure destroyed values that an amendment had given to a kept purpose

**Found by** the tester of purposes and receipts (a model).

**How it showed.** Invoices were appended while undeclared, and an amendment gave them to `tax`. Erasures during that migration, and during the `--again` that was to move them, destroyed them. The receipts said that `tax` was kept.

**Cause.** The guard compared two generations' policies, was overwritten by the next order, and ended at retirement. The stored values outlast all three. ends-4, trials-3, trials-7, safes-6 and safes-9 have the same cause.

**Fix.** Each stream has a set of moves, from one of a person's keys to another (`MovingValues`). Every change of policy adds to it, and chains with what is there. The moves stand while the stream migrates, or an amendment's copy, a live disk or an outdated backup is listed. One rule (`MoveGuard`) refuses to destroy a key while a move leads from it to one that stays. At the switch, the moves are worked out from the policies that each stream is known to have had.

**Test.** `MovingValuesTest.whatAnAmendmentMovesIsGuardedUntilTheNextMigrationHasEnded` and `soIsWhatTheReleaseBeforeMoved`.

**Cost.** Refusals last longer. Every erasure and release makes one more call to the ledger; with purposes, two, and one to the controller. A policy that moves values is refused until every node has 0.5.0.

**Not done.** A row for each generation would be more exact, but a restore numbers generations afresh, and a backup's row names none. If 0.4.0 had already begun the `--again`, the policy from before the amendment is forgotten, and its moves can't be worked out.
