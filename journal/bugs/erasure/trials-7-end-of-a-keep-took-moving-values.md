# trials-7: the end of one keep destroyed values that were moving to another

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** Invoices were moving from `warranty` to `tax`. An override, and the date of `warranty`, destroyed those of people who were erased in part.

**Cause.** The guard passed over anyone whose erasure was accepted, and dates never asked it.

**Fix.** See [ends-2](ends-2-amended-values-lost-their-keep.md). `EndKeeps` carries the moves, and the ledger passes over a keep while one leads to a keep of the same request that isn't due. That raises `keep-overdue`.

**Test.** `MovingValuesTest.neitherAnOverrideNorADateEndsAPurposeWhoseValuesAreMovingToAKeptOne`.

**Cost.** Values outlive their date while the move stands. A keep has one cursor, so a whole list waits if any of its people must.
