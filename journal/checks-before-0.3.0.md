# Checks of the promises before 0.3.0

All ran on one machine that was busy with other clusters.

| commit | check | faults | result |
|---|---|---|---|
| 7fb0c6df | 150 `system` seeds from 81,000,000 | The simulation's own | All passed. |
| 72ca891d | `testing/history/run 12`: 311,157 acknowledged events | Kills, stops, cuts, one-way cuts, and empty and old disks | No rule was broken. |
| 72ca891d | `testing/history/run desk 11`: 4,548 acknowledged events, 2,437 admin requests | One each of 11 kinds | Failed. A consumer missed events of 2 streams that were made again (kafka-3). A promotion was refused (desk-1). The scenario also waited for ever to destroy a held person's quarantined event, which is now rightly refused. |
| 72ca891d | The same, with the scenario releasing that hold first and accepting the import's positions | The same seed | Failed on kafka-3 alone, for 13 streams. |
| d0179cbe | `testing/history/run 9101 --nodes 5`, by the tester of the core (a model): 214,729 acknowledged appends, 219 requests to erase | One each of 6 kinds | Failed as `live stuck` in the storm, on four starved cores. It was not repeated. No other rule was broken. |
| d0179cbe | `desk 9102`, by the same: 4,707 events, 2,017 admin requests | 10 of 8 kinds, most to disks | Failed on kafka-3 alone. |
| 78bdf460 | `desk 4471 --secure`, by the tester of the fixes to late requests (a model) | 200 s of faults, and a drill | No rule was broken. |
| Before c82a4184 | 48 `system` seeds from 82,000,000, with no halt excused | The simulation's own | 7 failed, on [a keeper's full disk](bug-keeper-full-disk.md). |
| c82a4184, less the fixes that landed beside it | 100 `system` seeds and 300 `raft` seeds from 82,000,000 | The same | All passed. |

At 78bdf460, the first seed of `UnknownSchemaTest.newVersionsAnErasureAndPowerCutsDuringABackfillCostOnlyTime` failed. By its log, one node lost power moments after another had returned, whose disk was still in doubt.
The controller then waited for both, as [documented](../base/raft/README.md#witnesses), while the test waited for the controller before it started the node. Later commits shifted the timing, and the test was not changed, so it can meet that again.

At a425dc78, `RollingUpgradeTest` once failed to parse a line of its reader's output. The kept files had all 17,760 lines well formed, so it had read one that was still being written. It now reads whole lines only.

## What the fixes cost

`./shredlog bench main-job --size small`, which uses two cores, ran three times on each build in turn, on an otherwise idle machine with AMD EPYC cores.

| build | events a second | tail lag p99, s | gates that failed |
|---|---|---|---|
| 0.2.0 | 10,768; 12,153; 11,235 | 1.06; 0.51; 0.79 | The lag, in the first run |
| a425dc78 | 8,512; 10,648; 10,644 | 6.55; 1.45; 1.02 | The lag, in all three. The first also had an append refused, whose cause was not looked into. |

Every check of answers passed. Two to four of each later run's five erasures in an idle cluster took a second longer, which fits the wait for a change on a long-silent connection. No fix was timed alone.

## Leads that nobody has tried

Testers (models) suspect these from reading the code.

| part | suspicion |
|---|---|
| Recovery | `cluster recover` on restored images while the keepers are away makes `Lineage.covers` take their newer metadata for given up. |
| Recovery | A second migration's old generation is listed again only once a restored node runs, so an erasure may finish while it is down. |
| Recovery | 32 revocations of one user that fail for want of keepers push out the id of the note that stands, which a recovery would then apply. |
| Recovery | After `cluster recover` with the keepers away, only administrators are served, which promise J6 doesn't allow for. |
| Disks | The patrol skips the files of votes. A quota raises no `disk-full`. |
| Migration | A leader that is cut off from the controller hears of a cutover up to 0.7 s late. |
| Migration | An amendment after retirement records no scrub's reach, so restored replicas may differ. |
| Sealing | A person who is renamed in framed JSON still goes to the other as drift. The search after an upgrade passes over clear JSON values of one or two bytes. |
| Backups | A restore swallows a hold's refusal to trim, so trimmed events in a shared chunk come back. Sealing on the way out may turn lost values into erased ones. |
| Backups | An amendment to `unattributed: refuse` may fail every later backup. One that is taken before the switch seals quoted ids by the old rule, and later ones share its chunks. |
| Takeovers | A `--types` declaration comes back though the later policy lacks the type. Retention may delete imported events that the source still has. |
| Clients | kafkajs may never get a request through whose batches are too large together. Its concurrent sends may be reordered in a stream that was recovered or made again. |
| Clients | What 0.2.0's retention deleted has no note of its types, so an upgrade's restarts can reset a filtered consumer. |
| Imports | A group that waits for an import to reach its position raises no alarm. `stream promote --source-lost` may lack the position of a group that has members here. |
| Audit | While the trail is away, each commit by a tool leaves a file and a retry, with no bound. One run reached 5,800 files and 100 MB a node. |
| Leases | A witness that returns on a machine with a longer uptime makes the nodes that ask it refuse reads for 5 s. |
| Upgrades | A record that a `sealed` consumer kept, of any event that the search finds, still opens under the wrong key once its owner is `erased`. |
| Upgrades | The search of a backup goes by the newest policy alone, and passes an event that was sealed under a placeholder. A drill of a revoked, unsearched backup can only be written off. |
| Sealing | One JSON event's `shredlog-erased` header can reach about 19 MB for each `*` in its path. |
| Alarms | `consumer-missed-type`, `consumer-wrong-stream` and `damaged-range` end when their node restarts. Background work that hangs, and doesn't fail, raises none. |
