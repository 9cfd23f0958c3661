# owned-25, owned-28 to owned-35: failures at scale whose cause is unknown

**Found by** the models that ran the benchmarks and the recorded histories. They came on many machines or on starved cores, and no script shows them.

| id | how it showed | where | what to try |
|---|---|---|---|
| owned-25 | The last stand-in missed its gates on lag, rate and retries. | [The stand-in](../../where-the-stand-ins-time-goes.md) | Run both builds in turn, and trace a cutover. |
| owned-28 | With the home zone cut off in a storm, the first key took 38 s. | [Long links](../../long-links.md) | Repeat it on quiet cores. |
| owned-29 | On starved cores two clusters never started, and one never became healthy. | [Faster paths](../../checking-the-faster-paths.md) | Repeat it with thread dumps. |
| owned-30 | A secure drill did not start in 90 s on four cores. | [Checks](../../checks-before-0.6.0.md) | Find out whether it is slow or stuck. |
| owned-31 | The main job missed its gate on lag in three of six runs. | [Figures](../../figures-of-0.6.0.md) | Repeat it: [its full collections](../../what-survives.md) have ended. |
| owned-32 | One sick machine held retirement up for 62 s. | The stand-in | Repeat it with one slow node and one slow shard. |
| owned-33 | Over 1% of appends were up to 11 s late. | The stand-in | Keep the sockets' counters. |
| owned-34 | Three of twelve killed leaders stopped appends for 1.4 to 2.4 s, and not 1. | [An hour at peak](../../an-hour-at-peak.md) | Trace it, with a disk for each node. |
| owned-35 | A silent node stopped appends for 6.8 s, and not 3 to 4. | Long links | Repeat it with new people, and trace. |

**They are still open.** So are the single sightings `ladders-1`, `lead-3`, `lead-4` and `access-11`, which have pages of their own.
Four others now have a likely cause and a script: owned-19 is `wharves-2`, owned-24 is `wharves-4`, and owned-26 and owned-27 are `wharves-5`.
