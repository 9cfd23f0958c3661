# Seeds and repeated runs before 0.5.0

All seeds are from 930,000,000 on.

| run | at | result |
|---|---|---|
| 3,000 `system`, 200 `table` and 200 `purpose` seeds | `1f95a728` | All passed. |
| 1,000 `recovery` seeds | `1f95a728` | Seven failed, as a `sealed` consumer didn't catch up. |
| The same | `7b69fd8a` | All passed, with [the scenario's changed demand](tests-replaced-before-0.5.0.md). |
| 200 `transfer` seeds | `1f95a728` | Eight failed: [draws-1](bugs/transactions/draws-1-room-for-one-id.md). |
| The same | `c1a464b8` | All passed. |
| The first 46 of 85 planted bugs | `34a325e4` | 45 were caught, among them the first 13 of 15 in `raft`. **1,000 seeds missed "a witness that was down or frozen vouches for an old disk".** See below. |
| `ImportFaultsTest`, on busy cores | `1f95a728` | 15 passes in two series, and no failure. |
| Recorded histories of all features, with backups and a second migration | `34a325e4` | Two passed. In the third, lists of erasures timed out for over 100 s, as in heaps-3. |

## The planted bug that was missed

It is not harmless: with it, four cases of `WitnessTest` and two of `HiddenRunTest` fail, and CI runs those. But no staging had the witnesses away from when an image is taken until it is put back. In one they hear the later counts, and in the other they see the last run end, so they rightly vouch. Only a storm's opening could show the bug, by chance.

`LogStagings.returnToAbsentWitnesses` now stages that in one calm of 40. With the staging in every calm, five of six seeds failed with the bug, four of them by P1. Without the bug, eight of eight passed. The 1,000 seeds were not run again.

## The `sealed` consumer in `recovery`

The scenario demanded the sealed form only from a retirement on, forgot that at a takeover, and excused events with lost values. It now demands it from the consumer's own cutover, through every disaster. Seeds 0 to 199 pass.

## Checks of the last product code, `49097bfe`

A checker who wrote none of it (a model) ran the histories, with four cores each, beside other load.

| run | result |
|---|---|
| Plain, seed 91301: 338,588 appends and 24 faults | **Failed:** [verifiers-2](bugs/erasure/verifiers-2-erased-as-an-image-started.md) |
| `--secure --nodes 5`, seed 91302 | Stopped after the backfill, for lack of time. No rule was broken so far. |
| `--upgrade` from 0.4.0, seed 91303 | It could not start, since the harness left out a `start` that 0.4.0 demands. Mended, it was stopped after the switch, with no rule broken so far. |
| `desk` 91304, and `whole` 91305 | Passed. |
| All features with backups and a second migration, seeds 91306 to 91308 | Passed. |
| `./shredlog demo`, from a fresh clone | Passed. |
| The full suite, from a fresh clone | One test failed. `ImportedKeysLostTest` copied key shards whose last entries were only in the journal, and is [mended](tests-replaced-before-0.5.0.md). |

The finders' scripts for 0.4.0's bugs ran at `7282a930`, and not since. Of 129, 123 said `fixed`. Those of `strains` were left out.

| the others | why |
|---|---|
| annals-1 | Its set-up no longer holds an erasure up. [A changed copy](tests-replaced-before-0.5.0.md) passes. |
| annals-3, ladders-5, safes-8 | Each fix gives another answer than its script demands. Their pages say why. |
| seals-6 | It is open. |
| admitted-3 | It could not drain a node, and gave no verdict. |
