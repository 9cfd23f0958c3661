# barges-1: retirement deletes the plaintext of a range whose every copy was damaged after its first reading

**Found by** the tester of the changes to backfills, cutovers and backups (a model).

**How it shows.** After the cutover, one bit was flipped in all three copies of a range file. Retirement ended, and 2,500 of 20,000 events were lost, in 3 runs of 3. 0.6.0 loses them too. Damage to two copies lost nothing.

**Cause.** A reading counts for six hours. [The fix of owned-4](owned-4-a-check-in-memory-counted-as-a-read-back.md) had made the first reading at retirement, which caught this unless the patrol had come first. [Reading early](../../reading-back-early.md) took that back.

**The bug is still open.** The early reading stays, since it catches what one writer does wrong on every replica, and saves 5 to 17 s. Proposed: have one replica read each file again once retirement has begun.

**Test.** `DamageWhileDownTest.andIfEveryCopyIsDamagedAfterItsFirstReading` is expected to fail.

**A lead, from reading.** `FolderDisk.meansFull` goes by English text, so under another locale a full quota may halt a node.
