# migration-4: a retirement was replayed on restored partitions

**Found by** the reviewer of migration (a model).

**How it showed.** Log nodes were restored from images older than a retirement. One partition deleted its only history. Another never served again, and its plaintext was in no list of copies.

**Cause.** The leader proposed `Retire` on the controller's stage alone, and all other work went by that stage too.

**Fix.** `CatchUp` gives each partition the orders for the generation and the stage that it has really reached, so it attaches, marks, seals and verifies what it lacks. It retires only once its ranges are verified and its leader has their files. A disk with a retired generation lists itself as a copy again. Moving the stage back was rejected, since other partitions may have deleted their plaintext.

**Test.** `CatchUpTest.itSealsItsHistoryBeforeItRetiresIt` and `itsPlaintextHoldsErasuresUntilItHasTakenEveryMigrationThatItMissed`.

**Cost.** Consumers of that partition wait for its backfill. The metadata keeps each generation's last policy.
