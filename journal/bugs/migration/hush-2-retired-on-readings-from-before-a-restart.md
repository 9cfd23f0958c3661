# hush-2: retirement trusted readings from before a restart

**Found by** a tester (a model), in the simulator, on the maintainer's suspicion. No release had it.

**How it showed.** After a backfill of 60 MB, all three log nodes lost power, and each came back with a wrong bit in the same range file. `migrate retire` deleted the old stream, which was that range's only sound copy. The `damaged-range` alarm came too late.

**Cause.** Nodes [kept their read-back times across a restart](../../read-back-times.md), so each said that it was ready without having read the disk that it now had. The patrol finds such damage, but takes up to three hours.
Faults of running disks are mostly independent. Those of a stop are not: a power cut under disks that lie about syncs, or a bad copy to new machines, meets every replica.

| option | verdict |
|---|---|
| Trust the times if one replica of each partition has read its files since it started | Reasoned only. Retirement could leave one sound copy of three. |
| **Keep no times** | Chosen. It removes the mechanism. |

**Wrong guess.** The first test had a small history, and held all background work to keep the patrol away. It passed without the fix.

**Test.** `DamageWhileDownTest`.

**Cost.** As in 0.3.0, a node that has restarted reads its range files again before retirement.
