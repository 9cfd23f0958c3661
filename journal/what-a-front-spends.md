# What a front spends on the live load

## The questions

The stand-in's live load takes about 40 server cores, where the same events take 8 on one machine. We took that for the cost of packets and syncs between nodes.

1. **Where do a leader's cores go at the stand-in's load, and how much of that follows packets between nodes?** One machine has no cost for a packet, and four cores can't give a node its real load.
2. **Does spreading a crowd's answers stop real links from losing packets, and bring lag under the gate?** Only real links lose them.
3. **What would it save if two nodes shared a connection, so that their messages carried TCP's acknowledgements?**

Each leader had the load that it has among 36: 4,170 appends a second, and 300 consumers. The first two questions took four fronts of four cores and sixteen stores of one. The third needs more peers, and took twelve ordinary log nodes of four cores, which is a third of the stand-in.
The build was `c4fd8e91d` with a counter of packets and the trials below. The machines were virtual, and their network is a tunnel on their own cores. Each layout ran once, and **both passed every gate,** with a lag p99 of 619 ms on the fronts.

## Packets

These are the packets that one node sends each second, by what they carry. TCP's bare acknowledgements are not in the table.

| | a front, with no backfill | a store, the same | an ordinary log node in the backfill |
|---|---|---|---|
| Raft's entries and their answers | 697 | 167 | 449 |
| Look-ups of keys for appends | 484 | | 133 |
| Readings of the keepers' clocks | 327 | 11 | 100 |
| Heartbeats | 84 | 11 | 137 |
| Probes and their answers | 91 | 15 | 76 |
| Signs of life | 30 | 14 | 25 |
| The backfill's look-ups and files | | | 485 |
| **All between nodes** | **1,809** | **263** | **1,580** |
| To clients | 2,300, and 1,800 bare acknowledgements | | |

A front also receives 4,500 packets a second from clients. The first three rows follow the length of a round, and not the events, and rounds are longer in a backfill.

## Cores

By `perf`, over 15 s on each of two machines. There was no backfill on the fronts.

| cores | a front | an ordinary log node in the backfill |
|---|---|---|
| The tunnel and its driver | 0.36; 0.46 | 0.65; 0.66 |
| Clients' sockets and fetches | 0.28; 0.35 | 0.29; 0.45 |
| The Raft loop | 0.20; 0.27 | 0.14; 0.15 |
| Reading and sealing appends | 0.14; 0.18 | 0.07; 0.05 |
| Syncs | 0.05; 0.06 | 0.04; 0.06 |
| Timers, and calls that carry no event | 0.05; 0.08 | 0.08; 0.10 |
| Shipping history and its look-ups | | 0.19; 0.20 |
| Sealing, audits and their files | | 1.40; 1.18 |
| Compiling | 0.03; 0.04 | 0.15; 0.15 |

**Our guess was wrong in two ways.**

- **It isn't the same traffic.** Each consumer polls each leader, so 36 leaders answer 54,000 fetches a second where three answer 4,500. That and its share of the tunnel are the largest part.
- **The 40 cores are measured with cores to spare,** when rounds are short on purpose. In a backfill the Raft loop and the syncs take 0.2 of a log node's four cores, and reading and writing its sockets is under half of that. So no change to the transport can give the backfill much.

Key shards and keepers do follow packets. While most people were still new, four shard machines used 1.5 cores each for 16,700 appends a second, and each sent 1,600 packets of entries and 900 to the keepers. They don't bind the backfill.

## Bursts

Settings took turns of 6 s by the wall clock, on all four fronts at once, with seven or eight turns each under the live load alone and three in the backfill. Figures are for one front.

| | segments sent again each second: alone; in the backfill | time-outs each second in the backfill | lag p99 of the median second; of the ninth in ten, ms | cores busy |
|---|---|---|---|---|
| All on one tick | 15.8; 60 | 5.1 | 377; 475 | 1.51 |
| A phase for each of four views | 7.4; 30 | 1.7 | 269; 590 | 1.52 |
| **Paced by bytes over 50 ms** | **3.0; 26** | **0.4** | **302; 395** | **1.53** |
| Over 80 ms | 0.8; 32 | 1.2 | 320; 365 | 1.58 |
| Four phases, each paced over 25 ms | 1.5; 24 | 0.3 | 278; 336 | 1.58 |

**So our own bursts did cause losses, and pacing ends four fifths of those of the live load.** It is what ships. These links lost far less than [last time's](stores-on-real-machines.md#what-stands-in-the-way) even without it.

Pacing doesn't cure a sick machine. One of the twelve had 30 to 220 time-outs a second for 25 s, while the others had next to none, and lag's p99 was then up to 8 s. Its probes didn't prove a loss, so it kept its partitions. That was after the clock had stopped.

## The transport

Raft's messages go one way, on the sender's own connection, so TCP answers two in three with a bare acknowledgement. We built the alternative: a node sends them on the connection that a peer with a lower id has made, if it has heard from that within 0.3 s.
Separately, a connection sent a sign of life each second even if it had just answered. Turns were 5 s, with ten of each under the live load alone and eight in the backfill.

| for one log machine | cores busy: alone; in the backfill | segments received each second, the tunnel's too | switches of thread each second |
|---|---|---|---|
| As before | 2.02; 3.06 | 24,800 | 52,000 |
| **A sign of life only where no answer went** | **1.99; 3.06** | **24,600** | **51,800** |
| That, and shared connections | 1.97; 3.03 | 22,700 | 49,000 |

- **Shared connections save 8% of the segments and 1% of the cores,** which is about what turns of one setting differ by. They would need the checks of a peer's release and founding in both directions, and can reorder entries when a link is changed. So they are not shipped. [The patch](shared-connections.patch) for `c4fd8e91d` is kept, with the counter. Try it where a packet costs more than here.
- **Signs of life** are a saving mostly for keepers and controllers, which have a few quiet connections to every node. Among 19 processes on one machine, a keeper's fell from 31 a second to 6, and a log node's from 23 to 12. Among 900 nodes we reckon that at 1,200 packets a second on each keeper, and as many acknowledgements. `SignsOfLifeTest` has the rule.

Not built: placing a leader's partitions on the same few followers, which would let one packet carry several. By the tables it could save a tenth of a core, but a slow machine's ranges would have fewer nodes to go to.

## What stands in the way

Of a log machine's four cores in the backfill, about 1.3 seal and audit. The tunnel takes 0.65, the host 0.3, fetches 0.4, and shipping 0.2, and those go with bytes and fetches. Appends with all their packets and syncs take 0.25.

## The changes together

**Do this release's changes to fetches, retirement, the backfill and the transport work together on real links?** It is cheaper to find out on the twelve than on the stand-in.

**They do: `24d2b08b7` passed every gate, though that on lag by only 5 ms.** These were other machines, so small differences mean nothing.

| | `c4fd8e91d`, with paced answers | `24d2b08b7` |
|---|---|---|
| Hosts took of the log machines | 9% | 12% |
| **Seconds:** backfill and audit + cutover + retirement | **115.8:** 85.8 + 8.5 + 21.4 | **106.3:** 88.3 + 9.2 + 8.7 |
| Append p50; p99; lag p99, ms | 84; 397; 688 | 96; 610; 995 |
| Core-µs an event | 33.6 | 31.9 |
| The longest pause, ms | 71 | 148 |

The first build's machines then became four fronts and seven stores, under a third of that load, and a zone was cut off for 30 s in the backfill. No rule was broken, and the appends' p99 was 4.1 s in the worst ten seconds.
