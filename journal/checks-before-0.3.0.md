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
| Before c82a4184 | 48 `system` seeds from 82,000,000, with no halt excused | The simulation's own | 7 failed, on [a keeper's full disk](bugs/keeper/keeper-full-disk.md). |
| c82a4184, less the fixes that landed beside it | 100 `system` seeds and 300 `raft` seeds from 82,000,000 | The same | All passed. |
| 6359a1d2 | `testing/history/run 90419`, by the tester of the core (a model): 481,961 acknowledged appends, 202,397 people erased | 24 | No rule was broken. The tester stepped in once, for vigil-6. |
| 6359a1d2 | `desk 90418`, by the same: 5,418 events, 2,348 admin requests | One each of 12 kinds | No rule was broken. |
| 6359a1d2 | `90417 --secure`, by the same: 225,162 appends | One each of 6 kinds | Failed as `live stuck` in the storm, on four starved cores. |
| 6359a1d2 | Every row of "More is lost" in mid-migration, by the tester of recoveries (a model), with no load | Each row's own | Ten bugs, rows-1 to rows-10. The last release of a hold was not checked. |
| Just before 42f4277b | `90417 --secure`, by the tester of the fixes to the core (a model) | Not counted | Failed at its backup with a group that was not available, on four cores that three more clusters shared. |
| bdbefff6, 7307a234, 5dc1ed24 | 100 `system` seeds each, from 84,000,000, with amendments, assignments, holds and chains of backups | The simulation's own | All passed. Earlier drafts had found storm-20 and storm-21. |
| Drafts of dc2855be | 398 `recovery` seeds and 40 `system` seeds | Also failed writes, clock leaps and disks replaced in turn | 15 failed: on storm-1, storm-2 and storm-3, and on faults of the new checks. |
| dc2855be to 4c0075ed | 160 `system` seeds and 200 `recovery` seeds from 83,000,000 | The same | One failed, on storm-4. |
| bd146a14 | 120 `recovery` seeds from 86,000,000 | The same | All passed. |
| bd146a14 | 100 `system` seeds from 86,000,000 | The same | All passed. |
| 3639c2b0 | 300 `system` and 300 `recovery` seeds from 87,000,000 | The same | Two failed, on faults of the checks, which are mended. In 87000061 the takeover named a backup that had not finished, and was rightly refused. In 87000088 a sealed value was taken for a lost one, beside another's that was. |
| 340373bb | `90417 --secure`, on twelve cores: 319,451 acknowledged appends | Its whole list | It ran to its end, and failed on one false alarm, history-9. |
| 7f7c8d38 | `desk 90501`: 6,445 acknowledged events, 2,889 admin requests | The scenario's own | No rule was broken. |
| 95d3fa22 | `testing/history/run 91701 --secure`, by the tester of the core (a model): 321,907 acknowledged appends, 201,693 people erased | 24 of 11 kinds | No rule was broken. |
| 95d3fa22 | `91703 --nodes 5 --keepers 6`, by the same: 384,928 appends, 201,944 erased | 24 of 9 kinds | No rule was broken. |
| 95d3fa22 | `91705 --snapshots`, by the same: 529,930 appends | 17 of 10 kinds | Stopped at the cutover, for time. No rule was broken until then. |
| 95d3fa22 | `desk 91702`, and `desk 91704 --secure --nodes 5`, by the same: 8,109 events, 4,537 admin requests | 11 each | No rule was broken. |
| 95d3fa22 | That tester's own load and checker: about 300,000 appends in eight runs | Power cuts, recoveries, restores from images, damaged votes, full disks, replaced keepers | No violation. The full disks showed tally-2, and two more runs failed on tally-3. |
| 95d3fa22 | The 219 reproducers of the bugs of 0.2.0 that were run by name, together | Each one's own | See below. |
| 9eeb06aa | The 12 `system` seeds of the tests | The simulation's own | One failed, on storm-24. |
| f69a10c8 | 200 `system` and 200 `recovery` seeds from 98,000,000 | The same | One failed, on storm-23. |
| 98af1132 | 700 `system` and 500 `recovery` seeds from 99,000,000 | The same | One failed, on storm-25. In five more, the replaying reader's own rests used up its minute. |
| 6b37d682 | 1,000 `system` seeds from 100,000,000 | The same | All passed, but the run never reached one trap, and another only once. Both had decayed, and are mended. |
| 6b37d682 | `testing/history/run 8801 --snapshots` and `8811 --secure --snapshots`, by the tester of the core (a model): 116,371 and 274,150 acknowledged appends | Not counted | Both failed as `live stuck`, most likely on embers-6. The first also showed embers-5. |
| 6b37d682 | `desk 8802` and `desk 8804 --secure`, by the same | Not counted | Both were stuck on newer refusals that the scenario didn't know, which is mended. |
| 5e58a7fd | 5,000 `system` seeds from 101,000,000 | The simulation's own | Two failed. One is storm-26. In 101003907 most clocks had been set wrongly, and the staging's own event was refused for its timestamp. That looks like a fault of the check, and is not mended. |
| 03867a81 | `testing/history/run 731551 --secure`, by the checker of the promises (a model): 315,098 acknowledged appends, 201,666 people erased | 24 of 12 kinds | No rule was broken. |
| 03867a81 | `desk 731552` and `desk 731553 --secure`, by the same: 9,908 events, 4,186 admin requests | 14 and 13 | No rule was broken. |
| 03867a81 | `731554 --rounds 3`, by the same: 178,994 appends | Two cuts and an empty disk | Failed at its backup, on oath-1. |
| e5e561b0 | `testing/history/run 916242`, by the tester of the last fixes (a model): 310,578 acknowledged appends, 201,661 people erased | 24 | No rule was broken. |
| e5e561b0 | `desk 916241 --secure`, by the same, on crowded cores: 1,700 events acknowledged of 5,434, 1,263 admin requests | 6 | No rule was broken. Seven of its twelve backups failed, and nobody looked into why. |
| e5e561b0 | 5,000 `system` and 1,000 `recovery` seeds from 102,000,000 | The simulation's own | One `system` seed failed, on storm-27, and two `recovery` seeds, on storm-28. |
| ab833a95 | `bench promises --secure`, seed 1320997277: 4.5 million records, 15,950 erased | 11 kills and restarts | No rule was broken. |
| a12a9d15 | `bench promises`, seed 1510402347, again | 17, as the first list was not kept | No rule was broken, but an old error ended its last checks, so it says little. |

The histories check nothing of B10, C5, D3, D10, D14, E4, E7, G4, G11, H7, I1 to I5, I7, I8, J9, K5, M1 to M4, N6, N9 or N10, and lose no unsynced write. `desk` only counts the backups that fail.

Of the 77 planted bugs, 75 were caught at 6b37d682. A share that arrives late was missed until the staging held one back for longer than a commit now waits. Partitions that were all rolled back were stopped by two later guards, so that plant now takes those out too. Both were then caught.

Of the 219 reproducers, 203 passed unchanged. operations-4 is open, and known-10's policy is now refused. Two are patches that no longer apply, and known-2's script needs a commit that its fix forbids.
Nine more stop at a refusal, a wait or a line of output that a later fix added. Each passed once it took the step that the message names, or left its diagnostic out: migration-5, registry-3, registry-4, runbook-4, sealing-3, sealing-9, sealing-16, tools-5 and tools-9.
The pages of connectors-12 and operations-8 say the same of theirs.

Three changes made the simulation milder for a time, by the judgement of a checker (a model), and are undone: larger fetches for a reader that was far behind, no backup in half of the seeds, and retries on the same connection.
In the last pass over the whole log, the rests that fetches eight times as large would have spared a reader that is far behind don't count towards its minute. Only `recovery` keeps those retries. A partition needs them there, and stock clients make them.

At 78bdf460, the first seed of `UnknownSchemaTest.newVersionsAnErasureAndPowerCutsDuringABackfillCostOnlyTime` failed. By its log, one node lost power moments after another had returned, whose disk was still in doubt.
The controller then waited for both, as [documented](../base/raft/README.md#witnesses), while the test waited for the controller before it started the node. Later commits shifted the timing. The test now starts the node first in just that case, which a tester judged slightly weaker.

At a425dc78, `RollingUpgradeTest` once failed to parse a line of its reader's output. The kept files had all 17,760 lines well formed, so it had read one that was still being written. It now reads whole lines only.

## What the fixes cost

`./shredlog bench main-job --size small`, which uses two cores, ran three times on each build in turn, on an otherwise idle machine with AMD EPYC cores.

| build | events a second | tail lag p99, s | gates that failed |
|---|---|---|---|
| 0.2.0 | 10,768; 12,153; 11,235 | 1.06; 0.51; 0.79 | The lag, in the first run |
| a425dc78 | 8,512; 10,648; 10,644 | 6.55; 1.45; 1.02 | The lag, in all three. The first also had an append refused, whose cause was not looked into. |
| 0.2.0, again | 11,306; 11,748; 10,805 | 1.22; 1.37; 0.61 | The lag, in the first two |
| ef8dc3ac | 6,630; 8,327; 7,573 | 3.70; 2.11; 1.68 | The lag, in all three |
| 0.2.0, a third time | 11,653; 11,331; 11,531 | 3.82; 0.59; 1.29 | The lag, in the first and the last |
| a63078f3 | 9,326; 9,024; 6,358 | 1.50; 1.27; 1.65 | The lag, in all three |
| 0.2.0, a fourth time | 13,133; 6,718; 11,014 | 1.34; 1.56; 0.79 | The lag, in the first two |
| e5e561b0 | 4,343; 6,288; 7,800 | 7.47; 3.21; 1.29 | The lag, in all three. The second also had appends refused and sent again, whose cause was not looked into. |

In the second comparison the median append took 53 to 57 ms on 0.2.0, and 86 to 133 ms on ef8dc3ac, where every append also waits for the clock to be confirmed. No append was refused.
In the third it took 55 to 57 ms, and 65 to 107 ms on a63078f3, again with none refused and with no slower erasure in an idle cluster.
In the fourth it took 50 to 112 ms, and 83 to 393 ms on e5e561b0. That machine was less steady, and its host made the slowest run wait 22 s for its cores.
Every check of answers passed. Before a63078f3, two to four of each later run's five erasures in an idle cluster took a second longer, which fits the wait for a change on a long-silent connection. No fix was timed alone.

## Leads that nobody has tried

Testers and fixers (models) suspect these from reading the code.

| part | suspicion |
|---|---|
| Keys | Until a shard's first new key or erasure, an old note of succession can drop a recovery's last 2 s. After the controller's recovery, a deleted note in a keeper's log may get a rightful administrator refused. |
| Groups | Once, on overloaded cores, no partition acknowledged anything for 4 s of a zone's freeze. Once, with two of five nodes down, a group shard with a running majority had no leader after two restarts. Thirty more did not repeat it. |
| Groups | Two kafkajs members with one name and host share their first positions, so one's stale commit may make the other skip events. A filtered librdkafka group that commits only for each message has no commit until its first wanted event. |
| Erasures | No erasure waits for a backfill task's temporary file. The disk of a node that is removed before the upgrade's search is not searched, and a replica that lags may end its part of that search early. A deleted event whose schema is missing may keep the search from ending. |
| Takeovers | The owning cluster's receipts never name a drill's consumers. A namesake's policy may not fit the older stream that a takeover gives it to. A second restore on a drill can say wrongly that it holds plaintext. An event that an amendment made wholly clear once outlived `quarantine destroy` in a restored cluster. |
| Backups | `backup list`, `verify` and `revoke` may fail as `create` does in oath-1. |
| Upgrades | Before the switch, a backfill of joined Protobuf messages may raise a false `mismatch`, a node of 0.2.0 may garble a shortened list of erased paths, and a removed administrator may run `node vouch`. A borrowed keeper of 0.2.0 that is down at the switch has not been tried. |
