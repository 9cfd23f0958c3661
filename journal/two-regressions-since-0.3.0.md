# Two regressions since 0.3.0

**Problem.** At `machine` size the storm took a third longer than 0.3.0's, and `bench wide`'s `crowd` migrated 13 to 19% slower. We also looked for a cheap gain in cutovers and retirement.

## The storm

0.3.0's `erase` never searched for its ids' other forms. Now it does, before the list reaches the ledger: 120,000 ids give 360,000 guesses. Each id met about ten patterns and several streams, all in cold code.
A plain number now meets none. Old and new code gave the same forms for 150,000 random awkward ids.

| one cold thread, CPU-ms for 120,000 ids, in turn on a busy machine | before | after |
|---|---|---|
| Guessing and hashing other forms | 799, 882, 988 | 462, 464, 375 |
| Hashing the list | 206, 243, 355 | 112, 114, 91 |
| Encoding the notice | 196 | 25 |
| The whole process, with its compilers | 4,050, 4,560, 6,240 | 2,530, 2,650, 2,890 |

We then ran the main job on four cores, with 400,000 events, 300 consumers and that storm. Every answer was right, and all nine runs missed the lag gate. One of 0.3.0's had retries too.

| seconds | 0.3.0 | before | with this page's four changes |
|---|---|---|---|
| The storm | 15.7, 14.8, 14.9 | 16.7, 15.0, 17.1 | 14.2, 13.9, 12.1 |
| Cutovers | 17.5, 15.1, 15.4 | 15.9, 20.0, 23.5 | 17.5, 20.0, 20.9 |
| Retirement | 2.0, 1.9, 2.1 | 1.7, 2.9, 2.7 | 3.0, 2.5, 1.9 |

We did not hash the list during the search, since that would read earlier releases' holds seconds before the commit.

## Crowds

A node has four questions of 2,048 people in flight to a shard, and one with a new person waited for [the beat of 50 ms](a-cheaper-backfill.md#keys). Events with a thousand people need more than four, so the beat set their rate.
A shard now records at once when 8,192 people's keys wait. In the simulator, 256,000 new keys then take 172 ms, where they took over 250.

Four cores are full anyway, and show nothing: 6.2 and 6.0 s before, 5.9 and 6.5 after, and 5.9 twice for 0.3.0.

## Cutovers and retirement

| tried | by itself | |
|---|---|---|
| A key table's chain is kept for every 256 rows, and not 16,384. Checking marks was 38% of a proof's CPU. | 864 marks take 11, 11 and 9 CPU-ms, against 336, 286 and 315. It doesn't show in retirement's length. | Kept |
| A `sealed` consumer's cutover waits once for the change to spread, and not twice. | The waits took 1.9, 2.5 and 2.9 s on four cores, against 2.3, 2.5 and 3.6. Cutovers were no shorter, at either size. | Reverted; it is 4aa491ef |

A cutover's profile is flat. By our reading its time is about twenty wake-ups in a row: a round of clocks, a round trip for the time limit, and the commit. The first two keep a late request from taking effect, so we left them.

## The whole

On an idle 32-core EPYC, in turn. The new build is 1968665c before a rebase, so it has all four changes and everything else since 0.3.0.

| | 0.3.0 | new |
|---|---|---|
| `machine`, 8M events: events a second for each core | 9,256; 6,463; 6,994 | 11,685; 10,144; 11,294 |
| The storm, s | 5.3; 5.3; 4.1 | **7.0**; 5.0; 5.0 |
| Cutovers, s | 6.2; 7.0; 6.3 | 7.0; 7.0; 6.0 |
| Retirement, s | 3.1; 3.7; 3.3 | 3.5; 3.6; 3.6 |
| Append p99, ms | 885; 1,114; 795 | 520; 420; 967 |
| Lag p99, ms (the gate is 1,000) | 1,368; 1,589; 1,188 | 831; 713; **1,442** |
| The live load's cores | 9.7; 10.1; 10.1 | 8.8; 9.1; 8.5 |
| `crowd` on 14 cores, s | 2.96; 3.06; 2.88 | 2.88; 2.94; 3.02 |
| Its CPU-seconds | 18.8; 19.8; 18.4 | 18.0; 19.8; 20.2 |
| `usual` on 14 cores, s | 3.19; 3.28; 3.36 | 2.91; 3.03; 2.93 |
| Its CPU-seconds | 25.7; 25.9; 24.1 | 19.6; 21.1; 19.8 |

`crowd` is level with 0.3.0 again. The storm's median is too, but it was slower in two pairs of three. Nothing here is shown to raise the score, which earlier builds had already reached.

**Wrong guess.** We suspected purposes of slowing the storm. With none set, they ask the shards nothing.
