# folds-1: a pass dropped a tombstone and kept its row

**Found by** the tester of compaction (a model).

**How it showed.** A pass covered a quarantined tombstone. A second migration attributed it. The next pass dropped the tombstone and left the value, so the deleted customer came back for good.

**Cause.** A pass trusted that earlier ones had dealt with every key below `mapFrom`. A quarantined key supersedes nothing, so `mapFrom` had passed it.

**Fix.** A pass drops only tombstones that it has mapped itself, and maps from the first one that is spent. `mapFrom` stops at the first quarantined key. `stream compact` maps from the start. Resetting `mapFrom` at retirement was not used: old and new replicas would get different states from one log, and tables that were already migrated would stay in danger.

**Test.** `CompactionChangesTest.aTombstoneThatAMigrationTakesOutOfQuarantineDeletesItsRow`.

**Cost.** A forced pass maps every key, and so may take more rounds. A tombstone that 0.4.0 has dropped can't be found.
