# looms-1: a backfill with `--max-rate` never ends while a replica is over 300 ms away

**Found by** the tester of the migration (a model).

**How it shows.** 12,000 events at 1,000 a second stood at 11,000 for good, with no alarm about it, and an erasure stayed at `key-destroyed`. Lifting the limit ended it in a second.

**Cause.** `RateBank` forgets a node that has not drawn for 350 ms, and gives a newcomer nothing. That node keeps its ranges, since nobody may repeat a sealing under a limit.

**The bug is still open.** Proposed: one bucket for each stream, from which a draw takes what has accrued since anyone's last, up to two seconds' worth.

**Test.** `testing/bugs/migration/looms-1.py` is expected to fail.
