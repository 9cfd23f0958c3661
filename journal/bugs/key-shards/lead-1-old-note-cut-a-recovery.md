# lead-1: a note from a history that was given up undid a key shard's recovery

**Found by** a fixer (a model), by reading. A scripted test then showed it.

**How it showed.** All nodes were restored from images, and `key-shard recover` loaded a backup's keys. Within 2 s, and before any new key, all power was cut. The shard came back without the recovery's rows, and raised `keys-lost` again.

**Cause.** The restored shard used its terms again. The keepers still had a note of a later term from the lost history, which said that everything past some index had been replaced.
Such notes were deleted only before a leader's first new key or erasure.

**Fix.** The recovery's last command, the row that enters the new epoch, is proposed as a new key is: its leader first deletes those notes, and leaves its own.
Doing so any earlier would be wrong. Until the lost slots are destroyed the newest disks may return, and a note of the run on the images would disown their keys.

**Test.** `OtherHistoryTest.norDoesItCostTheRecoveryItselfBeforeTheFirstNewKey`.

**Cost.** One read and one write of the ledger in each shard's recovery.
