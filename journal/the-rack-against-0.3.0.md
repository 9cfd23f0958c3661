# The rack against 0.3.0

## The question

Does `rack` score twice what release 0.3.0 does, and 36,000 events a second for each server core, with every gate? One machine has neither its 72 server cores nor its disks.
Machines differ, so each of three racks runs both builds in turn, under the same clients. That uses no more than six runs on one.

## The answer

**No.** `68d5a420` ran at 1.05, 1.57 and 0.90 times 0.3.0's rate, which shows no gain. It went first on the second rack only. The table has the runs.
On the first rack it used 9% less CPU, and its lag over the whole clock was 811 ms against 1,663, so it alone passed every gate.

| first; second; third rack | 0.3.0 | `68d5a420` |
|---|---|---|
| Seconds | 111; 163; 230 | 106; 104; 256 |
| **Events a second for each server core** | 12,504; 8,505; 6,044 | **13,107**; 13,342; 5,434 |
| Server CPU-seconds a million | 40; 48; 60 | 36; 36; 59 |
| The median second's append p99, ms | 337; 922; 944 | 336; 518; 659 |
| The median second's tail lag p99, ms | 700; 2,114; 1,622 | 721; 1,409; 1,196 |

The machines differed far more than the builds. Loading the same history took 66, 103 and 149 s on the three racks. At one look during the final checks, the host was taking 55% of a client machine of the second, and 60% of a server of the third.
Those checks were then so slow that we stopped all four. So the 19,400 that [0.2.0 scored on other machines](the-rack-before-0.2.0.md) can't be compared with these. One server of each rack was profiled for 15 s in the first turn, which on the second and third fell within the clock.

## Where the time goes

| core-microseconds an event, on the first rack | 0.3.0 | `68d5a420` |
|---|---|---|
| The backfill, the audit, their files and the replay (`idle`, `peer-bulk`, `bulk`) | 20 | 18 |
| Appends, keys and disks (`raft`, `disk`, `live`, `produce`) | 10 | 10 |
| Fetches, compiling and the other threads | 10 | 8 |
| The rest of the machines' busy time: the tunnel, the kernel and the host | 22 | 22 |
| Idle | 18 | 18 |
| All. The aim is 28. | 80 | 76 |

- **The servers' own CPU is above the aim,** even with no tunnel and no idle core.
- **Cutover and retirement took 21 s,** of the 39 that the aim allows for everything. A cutover took 43 ms.
- The throttle's mean share was 0.65, with the slowest appends at 125 ms.
- In a profile of the new build on the second rack, the backfill's threads had 2.4 of a server's six cores. Sealing and encoding blocks took 29% of that, the comparison 24%, decoding stored events 20% and scanning 19%. These overlap, and none is large enough to close the gap.
