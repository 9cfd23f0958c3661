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
| ab833a95 | `bench promises --secure`, seed 1320997277: 4.5 million records, 15,950 erased | 11 kills and restarts | No rule was broken. |
| a12a9d15 | `bench promises`, seed 1510402347, again | 17, as the first list was not kept | No rule was broken, but an old error ended its last checks, so it says little. |

Of those reproducers, 203 passed unchanged. operations-4 is open, and known-10's policy is now refused. Two are patches that no longer apply, and known-2's script needs a commit that its fix forbids.
Nine more stop at a refusal, a wait or a line of output that a later fix added. Each passed once it took the step that the message names, or left its diagnostic out: migration-5, registry-3, registry-4, runbook-4, sealing-3, sealing-9, sealing-16, tools-5 and tools-9.
The pages of connectors-12 and operations-8 say the same of theirs.

Three changes made the simulation milder for a time, by the judgement of a checker (a model), and are undone: larger fetches for a reader that was far behind, no backup in half of the seeds, and retries on the same connection.
In the last pass over the whole log, the reader's own rests after fetches that were over half full no longer count towards its minute. Only `recovery` keeps those retries. A partition needs them there, and stock clients make them.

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

In the second comparison the median append took 53 to 57 ms on 0.2.0, and 86 to 133 ms on ef8dc3ac, where every append also waits for the clock to be confirmed. No append was refused.
In the third it took 55 to 57 ms, and 65 to 107 ms on a63078f3, again with none refused and with no slower erasure in an idle cluster.
Every check of answers passed. Before that build, two to four of each later run's five erasures in an idle cluster took a second longer, which fits the wait for a change on a long-silent connection. No fix was timed alone.

## Leads that nobody has tried

Testers and fixers (models) suspect these from reading the code.

| part | suspicion |
|---|---|
| Keys | While a zone of keepers is lost, a recovered shard can reload its keyring before the slots are destroyed, and so keep given-up keys in memory. A longer-lived proof may vouch for keys that were lost since. |
| Keys | A note of succession from a run on old images may truncate the keys of the newest disks, once those are put back. |
| Groups | A static member is removed before its new join is checked, so a refused join may evict it. Once, on overloaded cores, no partition acknowledged anything for 4 s of a zone's freeze. |
| Groups | Once, with two of five nodes down, a group shard with a running majority had no leader after two restarts. Thirty more did not repeat it. |
| Groups | A classic member that joined with a hidden stream may be assigned it once its group becomes the newer kind. A shared commit that times out but is stored gets no audit record. |
| Imports | Refused promotions in a row raise a false `import-stalled`. `promote --source-lost` ignores a partition that didn't answer its barrier. A controller of 0.2.0 may never lift an abandoned promotion's mark. |
| Quarantine | During a migration, the metadata's copy of an old generation's assigned event may outlive `erased`. A takeover may record an assignment with no event for an offset that a resumed import copies later. |
| Takeovers | A plaintext stream that was deleted and made again as sealed since the backup comes back as plaintext. |
| Upgrades | Before the switch, a backfill of joined Protobuf messages may raise a false `mismatch`, a node of 0.2.0 may garble a shortened list of erased paths, and a removed administrator may run `node vouch`. A borrowed keeper of 0.2.0 that is down at the switch has not been tried. |
