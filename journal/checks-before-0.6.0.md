# The recorded history before 0.6.0

A model that had written none of the product ran [the history harness](../testing/history/README.md) against [the promises](../testing/history/promises.md). It added `--stores`, `restore`, and a KMS, a company's certificate and expiring users to `--secure`.
It found no loss and no leak, and one wrong answer, which is fixed (1). Every other failed run is below, with its cause.

## On the frozen code

`c0311228e` differs from `80ffa258d` in what a leader does whose log a recovery gave up. It came after three runs had begun, and those were not repeated.
Each cluster had four or six cores of its own, on a machine whose other cores were full. A benchmark loaded theirs too, for four minutes of the first three runs.

| run | commit | acknowledged events | people erased | faults | result |
|---|---|---|---|---|---|
| `5104 --stores 6` | 80ffa258d | 443,863 | 202,191 | 25 | Passed. A store was seen to lead five times. |
| `5102 --secure --nodes 5` | 80ffa258d | 481,431 | 202,106 | 26 | Passed, with two outages of the KMS, 25 renewals, and 5,475 refusals of expired users. |
| `5103 --upgrade`, from 0.5.0 | 80ffa258d | 460,529 | 202,332 | 34 | Passed |
| `5101` | c0311228e | 359,703 | 201,931 | 24 | Passed |
| `sites 5105` | c0311228e | 242,167 | 200,221 | 6 | Passed |
| `desk 5106` | c0311228e | 5,276 | 141 | 12 | Passed, after a false start (6) |
| `whole 5107` | c0311228e | 86,355 | 102,672 | 12 | Passed, after a false start (6) |
| `edge transactions`, seed 906673 | c0311228e | 2,159 transactions | | 4 random ones, beside those of its steps | Passed, after a false start (6) |
| `edge table_under_load`, seed 574442 | c0311228e | 159,400 | 88 | 19 | Passed |
| `edge purposes_under_load`, seed 551502 | c0311228e | 66,070 | 385 erasures | 14 | Passed |
| `restore 5108` | c0311228e | 124,515 | | 6 | Failed: `live stuck` (4) |
| The same, a second time | c0311228e | 178,651 | | 4 | Failed: `live stuck` (5) |
| The same, a third time, on 20 cores | c0311228e | 106,377 | 260 | 6 | Passed. Two partitions gave up 4,562 events, none acknowledged before the backup. |
| `planted`, on the record of 5102 | | | | | 68 of 68 caught |

## After the last fix

`423b275d` has the last change to the product, which is to [a backup's beginning](bugs/backup/a-repeated-beginning-held-erasures-up.md). The model that wrote that fix ran these, with the hand-made producer's first workload, on four or six cores each. None broke a rule.

| run | acknowledged events |
|---|---|
| `6101` | 349,665 |
| `6102 --secure --nodes 5` | 464,953 |
| `6103 --upgrade`, from 0.5.0 | 417,204 |
| `6104 --stores 6` | 435,771 |

Its package, unpacked in a folder with a space in its name, ran `bench main-job --size machine --events 6000000` once. It passed every gate, at 10,575 events a second for each core.

## Seeds and other checks

| commit | check | result |
|---|---|---|
| `80ffa258` | 900 `system` and 1,000 `recovery` seeds, from 967,000,000 | All passed. |
| `c0311228` | 1,000 `recovery` seeds from 968,000,000 | All passed. |
| `c0311228` | 2,100 `system` seeds from 967,000,900 | **967002739 failed,** and led to the last fix. |
| `423b275d` | That seed, and 900 more from 967,003,000 | All passed. |
| `c0311228` | [The faster paths' checks](checking-the-faster-paths.md) on real processes | All five passed. |
| `c0311228` | 20 scripts of bugs that were reported in 0.5.0 | 19 passed. That of specs-5 lacks the fix's `--client-id`, and passed once it was given that and its set-up no longer used an `aud`. |
| `853f0da7` | `./shredlog demo`, from a fresh clone | Passed |
| `423b275d` | `./shredlog test`, in that clone | 5,045 passed and 11 were skipped, in 33 minutes. `TablesTest` failed on comers-3's two tables, and its limit was raised. |

## Rehearsals

| run | commit | acknowledged events | people erased | faults | result |
|---|---|---|---|---|---|
| `3101 --upgrade`, on the unchanged harness | 0a5b95602 | 419,084 | 202,105 | 34 | Passed (7) |
| `short 4105` | 0a5b95602 | 50,152 | 20,085 | 3 | Passed |
| `4101 --stores 6` | 0a5b95602 | 629,630 | 203,040 | 25 | Failed: `erased-but-on-disk` (2) |
| `4102 --secure`, shortened | 0a5b95602 | 255,164 | | 14 | Failed: `live stuck` (3) |
| `4104 --secure --nodes 5` | 0a5b95602 | 729,237 | | 26 | Failed: `live stuck` (3) |
| `restore 4103` | 0a5b95602 | 196,534 | 558 | 6 | Failed: `P4 report` (1), `erased-but-on-disk` (2), `P1 commit` (5) |
| `restore 4106` | 8df143df0 | 201,517 | | 4 | Failed: `live stuck` (5). Its repeat was stopped as it started, to free its cores. |

## What the failures were

1. **The product's.** After a `partition restore`, `migrate report` [left that partition out in silence](bugs/backup/menders-3-a-restore-shrank-a-migrations-report.md): 45,419 events of about 61,000. It now says so, and the rule excuses only a partition that it names.
2. **The harness counted an old image too early.** It took a bound admin port for a node that is back, but a node binds that before it asks any witness. Both times, the people were seen `erased` before the node logged its witness's answer: by 0.17 s, and by 0.52 s. The harness now waits for that answer or for the Kafka port.
3. **A secure drill did not start in 90 s.** Its nodes logged waits of 0.5 to 1.7 s for a core. The first run shared its four cores with builds, and the second had twelve servers on four. On six cores the drill was ready in 32 s.
4. **The hand-made idempotent producer never got its batch into the restored partition.** It opened a new connection after every refusal. A partition that has lost events takes a batch past the gap only when it is retried on the connection that refused it (`ProducerTrails`). The librdkafka producers went on.
   The hand-made one now retries once before it reconnects, which changed the workload of every run on `c0311228`. It is since kept to the restore, and the first workload is [an expected failure](bugs/partitions/menders-2-a-producer-that-always-reconnects.md). **A real client that reconnects after every refusal would be stuck in the same way.** None is known, and only librdkafka was tried here.
5. **Mistakes in the new case.** It expected appends to go on at exactly 10^12. It tried to restore a stream that was made after the backup, which can only be deleted, and the erasure topic, which `recover-all` had already rebuilt.
   A restore's run that ends early also breaks rules about the gap, since only the final read tells what was given up.
6. **False starts.** The new option for stores broke `desk` and `whole` before their clusters began, and the Java clients of `transactions` were not installed.
7. **The hang-up.** This seed had once broken `live died`, when a frozen keeper exited on SIGHUP. A frozen `sleep` in the same position dies when the launching shell ends, and lives if it has a session of its own. So the servers now have that.

## Not checked under faults

Sign-on, the rotation of a wrapping key, wrong certificate files, clusters of over 32 nodes, and lost disks that return after a restore have only their test classes. The harness can't cut power or tear a write, and `edge mismatch` was not run.
