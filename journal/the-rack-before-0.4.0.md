# The rack and the curve, just before release 0.4.0

## The questions

1. **What does the release score on `rack`, beside 0.3.0 on the same machines, with every check run to its end?** [The last comparison](the-rack-against-0.3.0.md) was of an earlier build, and four of its six runs were stopped early. One machine has neither the 72 server cores nor the disks.
   Each of three racks runs both builds in turn.
2. **With [deputies](bugs/partitions/zones-2-retries-in-a-large-cluster.md), are groups' coordinators still hubs on 300 one-core nodes, and what still makes producers retry?** The simulator has no coordinators, and charges nothing for a handshake. The curve's points at 12 and 300 run once each.

## The rack

**`f7032a39` ran at 1.09, 1.03 and 1.17 times 0.3.0's rate.** It went first on the first and third racks, where it gained most, so some of the gain may be the order. [The manual](../docs/scale.md#the-rack) has the runs.
Every answer was right in all six, and no append was retried. The new build missed the gate on lag once, and 0.3.0 twice. Its storms were no quicker: 5.1, 6.1 and 4.3 s against 4.5, 4.2 and 4.3.
The hosts took about 5% of the median machine, so these figures can't be compared with the last, crowded ones.

| core-microseconds an event, on each rack | 0.3.0 | `f7032a39` |
|---|---|---|
| The backfill, the audit, their files and the replay (`idle`, `peer-bulk`, `bulk`) | 17; 15; 17 | 15; 14; 15 |
| Appends, keys and disks (`raft`, `disk`, `live`, `produce`) | 9; 7; 9 | 8; 7; 8 |
| Fetches, compiling and the other threads | 8; 6; 8 | 6; 6; 6 |
| The rest of the machines' busy time: the tunnel, the kernel and the host | 17; 14; 19 | 15; 14; 15 |
| Idle | 17; 13; 19 | 17; 12; 17 |
| All. The aim is 28. | 67; 55; 71 | 61; 53; 61 |

- **CPU binds it.** The servers' own processes use all that the aim allows, and the tunnel, the kernel and the host half as much again.
- **Cutover and retirement took 12 to 14 s,** of the 39 that the aim allows for everything.
- Of three nodes whose logs we read, two ran unthrottled after 15 s at most. The third held its share under 0.4 for 45 s, since its slowest appends took twice their quiet 42 ms.

These are the threads' CPU times. No run was profiled.

## The curve

**300 nodes took 108 s and 12 took 64, which is 59% of linear growth,** as before. Both ran at once, in one network. Over 99% was verified after 72 s, and the last audits took 27 more. 28 machines were over 97% busy, and the hosts took 11% of the median one and 43% of the worst.

**The hubs are smaller, but not gone.** The median log node had 273 sockets, and the one that answered the admin API 950. Five had 565 to 626, where nine had 820 to 1,155 before.
One coordinator was found slow before the clock, where nine nodes had been. Something still connects it to most nodes. We suspect `LeaderFinder.locate`, which asks every partition's replicas once a node has not heard from the controller for 3 s.

**Retries did not fall: there were 1,069,** in 93 batches on 11 partitions.

| batches | what the logs show |
|---|---|
| 60 | Two nodes that were 99% busy or more were found slow. They handed their four partitions over and took them back, and one handed over again. |
| 28 | Six partitions kept their leaders. This was 5 to 9 s after the storm began, as the keepers' leader was found slow and replaced. |
| 5 | One partition kept its leader, during retirement, on a machine that was 100% busy. |

So a third had no handover. By the code, a leader also refuses when its lease has lapsed, or its check of the keepers' clocks takes over a second. It logs neither, so we can't say which.
The last stall came as the clock stopped, which is probably why the run also missed `load_kept_its_rate`.

The two earlier pairs of runs were these.

| log nodes | `abd77f0e`, 12 | 300 | `227943ed`, 12 | 300 |
|---|---|---|---|---|
| Seconds | 58 | 93 | 67 | 112 |
| Append p99; tail lag p99, ms | 228; 494 | 1,040; 1,483 | 340; 799 | 256; 565 |
| Appends retried | 0 | 400 | 0 | 355 |
