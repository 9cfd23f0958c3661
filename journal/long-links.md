# Long links

## The problem

[The home zone](a-home-zone.md) had never been timed over delayed links, and no fault test had any distance in it. Every window had been sized for one site.

The test machine's kernel has no `netem`, and a TCP proxy hides the sender's own window. So [`links.py`](../testing/history/links.py) holds packets in a TUN device. Three sites were 30, 50 and 70 ms apart, there and back, and a fourth had one keeper, 60 ms from each.
All figures are from single runs on 16 shared cores, with a load average of 40 to 200.

## Appends

An append takes a clock check (30 ms) and a commit (30). With a new person, the check is hidden by the key's commit (30) and its record on three keepers (50). So the floors are 60 and 110 ms.

| median, ms | one client: known; new | 16 clients: known; new |
|---|---|---|
| The home zone alone | 67; 124 | 100; 261 |
| Clock checks and records overlap | 69; 125 | 87; 155 |
| Distance lengthens no round of reading either | 70; 127 | 74; 134 |

A lone client was always near the floor. In a crowd, each request waited for the round under way and then for its own: in the clock check, in a shard's record, and in the node's tally.

| when rounds overlap | verdict |
|---|---|
| Always | No. On one site, sharing the next round is what spares busy cores. |
| When the usual round is slow | No. Load makes it slow too. |
| When the quickest of the last few dozen took 20 ms | **Chosen** (`RoundOverlap`). They then begin 3 ms apart at the least. |

We expected the second row to reach 70. The rest was in `Rounds`, which took slow appends for busy cores and read producers only every 32 ms.

Overlapping rounds needed two new rules. Each comparison of a witness's clock has 50 ms of slack, so a pause could be spread over all the rounds under way: a reading is now also held against one that did not overlap it. And only an answer puts off the turn to other witnesses, or a stream of new rounds would hide a dead one. `PausedMachineTest` fails without either.

## Windows

An emptied node was rebuilt over 70 ms. Rates are of the middle two thirds.

| MB/s | Linux's 4 MB send buffer: before; after | 32 MB: before; after |
|---|---|---|
| One partition's log | 39; 43 | 41; 97 |
| Range files | 44; 41 | 53; 67 |

Our windows and the kernel's bound at the same place, so widening either alone gave nothing. Ours now grow with the least round trip that has been seen, which load can't raise. The manual names the kernel's setting. A program can't ask for more than `wmem_max`, so we set no buffer.

**A migration did not need them.** 3M events took 31 s over the links and 37 s without, and a storm of 100,000 erasures 8.6 and 12.2 s, all before these changes. The cores bound both, at about 100,000 events a second, so that shows only that the links don't bind there. The throttle that was expected to cost fifteen sixteenths had already gone. By reckoning, three nodes reach the default buffer's limit at about 350,000 events a second.

Snapshots still go one piece of 2 MB a round trip. So do the probes that find a lossy leader: with machines 24 ms apart, `system` seed 631119 had not moved one after 5 s. That calm now runs without the distance, and the case is open as [sites-2](bugs/cluster/sites-2-a-distant-lossy-leader.md).

## Losing a site

Two seeds of `testing/history/run sites` failed at first. 6303 found [a bug](bugs/kafka-protocol/sites-1-two-cut-off-nodes-kept-their-clients.md), of which [one case is open](bugs/kafka-protocol/sites-3-nodes-that-reach-only-the-keepers.md), and its backfill's limit was too low for six nodes.
In 6306 no key was destroyed late in an outage, because every eraser was dialling the dark node. The rule stays, and the run now also erases through a surviving node.

| the site that was lost | first `key-destroyed`, s |
|---|---|
| The home | 7.3 to 10.1 |
| Another with log nodes | 5.5 to 5.7 |
| The one with only a keeper | 2.4 to 3.0 |

The home's figure is the ledger's election, the 5.6 s for which its new leader waits out unknown leases, and a change of root. The 10.1 had an election of 3.9 s that took two terms. We suspected split votes among three distant keepers, but 200 simulated elections had none, and took 1.7 s at most.

One loss is not in the table. In seed 6308, with six nodes, the home was cut off amid a storm of 300,000 while the machine's load average rose to 300. Every group had a leader after 2 s, but the first key took 38 s and the storm 116, and several lists were refused as unavailable. We have not shown that the load was the cause.

| the slowest append when it goes silent, s | Java: 3 s limit | 1.5 s | librdkafka: 3 s | 1.5 s |
|---|---|---|---|---|
| A node, on one site, first run | 4.8 to 6.6 | 5.7 to 6.7 | 5.4 to 6.8 | 5.4 to 6.7 |
| Its second and third | 3.0 to 3.1 | 1.5 to 1.6 | 3.6 to 4.1 | 1.8 to 2.6 |
| The home of four sites, three runs | 3.8 to 4.5 | 2.9 to 4.7 | 4.2 to 5.7 | 3.5 to 4.9 |

Every event named a new person. We don't know what held up the first run. Hand-made requests show that the servers take known people again 2.1 s after the home is lost, and new ones after 2.7 s. The clients' backlog then goes at 0.3 s a round.
