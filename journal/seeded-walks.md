# What the seeded walks of transactions and tables catch

Testers found bugs in 0.4.0 that the seeded checks should have. `transfer` had no recovery or stalled connection, and excused every fence. `CompactionWalkTest` changed no setting, had no quarantined key, and judged only the folded table.
Changing those would have changed their seeds' meaning, so `TransferWalkTest` and `CompactionModelTest` stand beside them.

Each fix below was disabled in turn, and the four usual seeds were run.

| fix taken out | walk | first seed that failed | how |
|---|---|---|---|
| pacts-1 (imitated: an ending is looked up by id) | transfers | 3 | `transaction-lost` with no recovery |
| pacts-3, -4, -7 (the coordinator's challenge) | transfers | 1 | A refusal that no recovery explains |
| safes-4 | transfers | 1 | The same |
| safes-2 | transfers | 1 | A torn transfer |
| safes-10 | transfers | 1 | A lost transfer |
| tallies-1 | transfers | 2 | A lost or torn transfer |
| folds-1 | tables | 2 | A wrong table |
| folds-3 | tables | 2 | A tombstone went after 4 s of its 15 |
| proofs-8 | tables | 4 | An event went after 26 s of a lag of 40 |
| proofs-8's later pass | tables | 1 | Versions were left at the end |
| A hold keeps deletions | tables | 3 | A held record went |
| A release brings on a pass | tables | 1 | Versions were left at the end |

The first versions missed three of these. The transfers added a partition before every send, as no client does, which hid safes-2. They excused a transfer that was still open at the recovery, which hid safes-10. The tables seldom raised the lag between a pass and a release. Only those three rows were run again after the walks were changed.

The walks have no offsets, anonymous keys or assignments, and pacts-2's fix was not taken out.
