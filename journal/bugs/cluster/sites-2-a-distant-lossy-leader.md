# sites-2: a distant leader that loses packets is moved late

**Found by** `system` seed 631119, once every tenth seed had its machines 24 ms apart, there and back.

**How it showed.** A machine that lost 5% of its packets still led after 5 s. Nothing was lost.

| seconds until it holds no leader's lease, in 100 simulated clusters | median | worst | over 5 s |
|---|---|---|---|
| On one site | 2.5 | 4.9 | 0 |
| 24 ms apart | 3.7 | 12.7 | 14 |

**Cause.** A node must see three losses in 3 s with most of its peers, and has one probe open to each. After a late one it rests only 3 ms between probes, but each still takes a round trip.

**The bug is still open.** Overlapping the probes is not enough: a peer's share one connection, so one loss would hold up several and be counted for each. They would need a connection each, or a new way to count.

**Tests.** `SlowNodesTest` asks for 5 s at that distance, and is expected to fail. The simulator's `SlowMachines` drops the distance for all four of its ailments, and should stop when this is fixed.
