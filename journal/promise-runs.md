# What the promise check missed, and its earlier runs

## The problem

Release 0.1.0 passed every run at the end of this page, and could still lose acknowledged events to one rolled-back disk. The check made one disk fault at a time, while both other nodes were well.
It also never used retention, and never appended to a stream with no policy while the keepers were away.

## The choice

The old faults, limits and rules stay as they were, so that runs still compare. Five faults and two rules were added, from the documents alone.

| addition | what shows that it can fail |
|---|---|
| `old_disk_amid_outages` | Against 0.1.0's servers, on its first try, consumers got out-of-range errors and a commit went back from 25,452 to 23,645. |
| `held_events_kept` | Against 0.1.0's servers, held events were gone at the first expiry. `CheckerTest` releases a hold in secret. |
| `keepers_stay_dead`, `reads_without_registry` | `CheckerTest` leaves the keepers up, so appends go on, and then kills the log nodes, so reads stop. It was not run against 0.1.0. |
| `restart_without_a_node` | It broke `recovers` on starved cores, as below. |
| `old_keeper_disk`, `slow_node` | Nothing yet. They rely on the older rules. |

`local start` restarts every process that is down, so a node that must stay away while others restart is frozen, not killed.

## What failed

With the new faults a whole run takes about half an hour. To save time, four runs were started together on 12 cores, and the load average reached 180. That was a mistake in sizing, but it showed something.
At `fc1c3944`, with TLS and seed 487242655, no append was acknowledged for 60 s after six servers were killed. The processes took about 40 s to start. Then the ledger's leader changed four times in 10 s,
while every keeper judged itself slow, and the log nodes had no lease. Another of the four clusters went through eight terms in 25 s after a restart. No answer was wrong.

The likely cause is that on starved cores the ledger's leader always waits longer for a core than its idle followers do, so whoever leads is judged slow. That was inferred from logs.
From `8a6271ac` a leader's own work no longer counts as slow cores. The same seed then passed, again beside three other runs, with appends back about 40 s after the kill. One pass doesn't prove the cause.

A new run on that commit, with seed 950280709, found a second fault. A node stopped by itself 10 s into a restart. An unfit leader had chosen a successor, the handover was refused because that replica was no longer in sync, and
nothing handled the refusal. From `648fb376` it tries again, and the same seed passed. The window is narrow, so that pass is weak evidence too.

## Schemas and trims

Avro and Protobuf, stored schemas, added partitions and trims were held only to scripted faults. Two side streams now check them in every run, and the faults, limits and main load stayed as they were.
`ParcelsAndTrimsTest` shows that they can fail: it adds a schema early, erases someone in secret, leaves names in the clear, and holds people of the wrong kind. The streams broke no rule in any run with faults.

The runs below found two faults in the server and two in the check, and that test found a third in the server.

| seen on | seed | what happened | whose | changed in |
|---|---|---|---|---|
| `c50292df` | 312584253 | No alarm followed a planted `expose` in `price_index`. That type names nobody, so nothing had been planted: the nodes logged no planting, against 49 in each other run. | The check's. Wrong seals now go in reviews. | `c234a62c` |
| `c50292df` | 604383115 | With TLS, a member of the group got `UNKNOWN_SERVER_ERROR` for a look-up, which ends a Java consumer. Nothing was logged. By the code, the node's lease on users' rights had lapsed in mid-call. | The server's | `0648c17f` |
| `80143734` | 588198283 | One producer's three partitions took nothing for the last 95 s. A leader had frozen with a request that was already replicated, and the next acknowledged over 100 later batches. By the code, the retry then fell outside the last five, and was refused for ever. | The server's | `18004ea7` |
| `a12a9d15` | 1510402347 | A look-up gave 40,616 just after 41,325 was acknowledged. The group's log was in order on all three disks. The coordinator had just been frozen for 10 s, and after a time-out Kafka's consumer answers the next call from the request that it has already sent. | Most likely the check's, though look-ups weren't yet recorded | `de7abce2` |
| `ParcelsAndTrimsTest` | | A trim straight after a release succeeded, and left the released person's event. It had used an answer about holds from before the release. | The server's | `261ae080` |

The first guess about the look-up was a late copy of a commit, which the group's log ruled out. The first replacement gave the answer after a time-out an older bound, and a review found that weaker than before.
Members now ask two different questions in turn, so that no request is reused, and every answer has the newest bound again. The runs on `261ae080` had the weaker form.

Seed 1510402347 was repeated much later on `a12a9d15`, with TLS and 17 faults in 15 minutes. The first run's list of faults had not been kept, so the repeat took six kinds, five of which freeze a server.
No rule was reported broken. A member of the group was stopped by the error that `0648c17f` later fixed, which crashed the run's last checks. So that run says little.
The suspected cause was then tried by itself, on a healthy cluster of that commit: a look-up times out, another client commits, and the first looks again. With the same question, 30 answers of 30 were stale. With another question, as the check now asks, none was.
So the client does this with no fault of the server's. That it did so in the first run can't be proven, since look-ups weren't recorded.

The stalled producer needs a leader to freeze between replicating a batch and answering, and seven other runs had no append acknowledged after a later one.
The same seed on `261ae080` had 12 such appends, and passed. Seed 604383115 passed there too, but on six cores where it had had three, so that says little about a race.

| server | seed | TLS | faults | length | appends | deliveries checked | outcome |
|---|---|---|---|---|---|---|---|
| `c50292df` | 723676612 | no | 25 | 21 min | 2.8M | 9.3M | Passed |
| `c50292df` | 1056668115 | no | 25 | 17 min | 2.4M | 7.5M | Passed |
| `c50292df` | 604383115 | yes | 27 | 31 min | 3.7M | | The member's error ended it before its last checks. |
| `c50292df` | 312584253 | yes | 25 | 22 min | 2.8M | 9.4M | Stopped after the plant that wasn't made. These figures are of its repeat with the mended check, which passed. |
| `80143734` | 588198283 | no | 10 | 9 min | | 4.1M | Broke `recovers` |
| `a12a9d15` | 1510402347 | yes | 17 | 16 min | 2.3M | 6.8M | Broke `commits_kept` once |
| `a12a9d15` | 1580313128 | no | 15 | 13 min | 2.1M | 5.8M | Passed |
| `a12a9d15` | 211594157 | yes | 17 | 12 min | 2.0M | 5.6M | Passed |
| `a12a9d15` | 521495024 | no | 13 | 10 min | | | Stopped unbroken, to free its cores for the fixed server |

## The runs before those

No wrong answer was seen. The check began on `fc1c3944`, and broke `recovers` twice. Each time the server was changed, and that run was repeated with its seed and passed.
The other runs were not repeated, so only the last row is of `648fb376`.

| broken on | what happened | fixed in |
|---|---|---|
| `fc1c3944` | After `restart_without_a_node`, nothing was acknowledged for 60 s. Start-up took 40 s, and then the keepers judged themselves slow and passed the ledger round. | `8a6271ac` |
| `8a6271ac` | After `kill_everything`, a node stopped by itself when a handover was refused. | `648fb376` |

| run | commit | seed | length | faults | appends | deliveries checked | people erased | slowest append | violations |
|---|---|---|---|---|---|---|---|---|---|
| plain, first half of the faults | `fc1c3944` | 2067002278 | 25 min | 25 | 3.0M | 10.4M | 21,764 | 76 s | 0 |
| plain, second half | `fc1c3944` | 180868073 | 26 min | 25 | 3.2M | 11.2M | 23,617 | 47 s | 0 |
| TLS, first half | `fc1c3944` | 1085407453 | 27 min | 27 | 3.3M | 11.3M | 21,750 | 86 s | 0 |
| TLS, second half | `8a6271ac` | 487242655 | 20 min | 25 | 2.6M | 8.2M | 20,167 | 42 s | 0 |
| TLS and `--profile`, on the machine's own address | `8a6271ac` | 1186752117 | 7 min | 13 | 1.7M | 4.1M | 13,230 | 34 s | 0 |
| TLS, four kinds of fault | `648fb376` | 950280709 | 8 min | 13 | 1.6M | 3.9M | 14,260 | 41 s | 0 |

| times, in the runs that made their own faults | fault |
|---|---|
| 21 | `kill_everything` |
| 14 | `kill_leader` |
| 6 | `kill_all_keepers`, `restart_without_a_node`, `slow_node` |
| 4 | `cut_off_registry`, `damage_keeper_files`, `damage_node_files`, `empty_keeper_disk`, `empty_node_disk`, `freeze_keeper`, `freeze_leader_across_erasure`, `keepers_stay_dead`, `kill_keeper`, `kill_two_nodes`, `old_disk_amid_outages`, `old_keeper_disk`, `old_node_disk`, `overlapping_faults`, `restore_old_backup` |
| 2 | `freeze_leader_across_revocation` |

The `--profile` run, whose clients qualify for compressed fetches, had 7 kills and 6 freezes made from outside, and `bench scan` found nothing afterwards. It ran at `--live-rate 2000`, and the others at 1500.
Appends are the main stream's, history included. Up to four runs shared 12 cores of one busy machine, so a restart could take 40 s, and a planted mismatch took up to 55 s to be reported.

## Runs up to 0.1.0

No rule was broken in any of these runs. Appends are the main stream's, history included.

| where | commit | length | faults | appends | deliveries checked | people erased | slowest append |
|---|---|---|---|---|---|---|---|
| One machine | `e958621` | 12 min | 35 | 4.5M | 17.1M | 17,343 | 19 s |
| One machine, with TLS | `e958621` | 14 min | 37 | 5.0M | 19.6M | 18,352 | 19 s |
| One machine, `main-job --size small --faults` | `e958621` | 12 min | 9 | 4.2M | 15.5M | 15,512 | 34 s |
| Twelve machines, with TLS | `e958621` | 9 min | 37 | 3.5M | 12.7M | 14,940 | 13 s |
| The same | `5a18096` | 25 min | 92 | 7.7M | 32.6M | 23,400 | 18 s |
| The same, at `--live-rate 2500` | `4e04213` | 63 min | 246 | 10.3M | 45.0M | 47,290 | 25 s |

The runs on one machine shared 14 overloaded cores, and made the sixteen faults that the check then had. The run at `4e04213` lacked `refused_not_done`, `audited` and `receipted`.

The twelve were virtual machines in three zones: six log nodes of two cores and six keepers of one, with the checker on a four-core machine.
A power cut dropped whatever was not synced. No server stopped by itself. `bench scan` found plaintext on every log node before
retirement, and on no machine after.

| faults on the twelve | `e958621` | `5a18096` | `4e04213` |
|---|---|---|---|
| Power cut on one log node; one keeper | 10; 0 | 8; 7 | 27; 8 |
| Power cut on a zone | 3 | 11 | 29 |
| Power cut on every log node; every keeper; all twelve | 7; 3; 0 | 11; 9; 1 | 35; 24; 3 |
| A node, a zone or every keeper frozen for 8 to 12 s | 4 | 15 | 23 |
| Partition, for 7 to 12 s | 6 | 8 | 33 |
| One-way cut | 4 | 9 | 21 |
| Disks held to between 20 and 250 operations a second | 0 | 4 | 25 |
| A clock moved by three hours, and back | 0 | 9 | 18 |
