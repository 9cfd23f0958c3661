# An estate moves as two jobs in the metadata, over one set of clients for each source

## Problem

A tester (a model) moved 21 topics as a new user would. Each took six commands, and promoting them in a loop stopped writes for 11 s, so about 220 topics would pass Java's delivery timeout.
The only dry run came after a step that can't be undone. A new partition at the source ended an import for good.

## Reading many topics

Each import had, on every node, an admin client, two or more consumers and at least six threads. For 500 topics that is 3,000 threads a node, and 10,000 idle fetches a second. We counted this, and did not run it.

| option | why or why not |
|---|---|
| Keep each import's tasks, on virtual threads | The connections, the fetches and 14 MiB of buffers for each import stay. |
| A pool of readers that take imports in turn | Each turn costs several round trips, so 500 live topics would lag by seconds. |
| **One set of tasks for all the imports of a source** | Chosen. A question about many topics is one request. |

The price is isolation, which threads had given for nothing. `Setbacks` gives each failure to one import, which sits out for a second. The comparison used to wait for the copier without limit; it now puts the partition back, and goes on with the others.
An error that Kafka's client gives to no topic, such as a corrupt batch, at first failed the whole reader each second. The client names the partition only in prose, so `UnreadableTopics` finds it by halving.

Asking each group about every partition would be 450,000 answers a second, for 300 groups and 1,500 partitions. So a pass first asks which topics each group has positions in.
That can't see a group's first commit while its transaction is open, which is then like a first commit just after promotion: it is copied when it lands.

## Promoting

Every check of one promotion is now made for all the imports side by side, and one commit promotes them. One stream is the case of one.

Only `--match` refuses a topic for a missing feature. The manual of 0.3.0 promotes a transactional topic by name, and that keeps working.

`import-finish` removes the source from the list of copies, so no receipt mentions it. An address can come to point at another cluster, which lacks the topics too. So it needs the cluster id that only a job records.

## Migrating

| option | why or why not |
|---|---|
| The command loops over the streams | It stops with the operator's laptop, and finds a missing policy halfway. |
| The cluster calls each stream's routes | A step reads whole tables, so 200 side by side would each undo the others' reads. |
| **A row for each stream, and a driver that commits their steps together** | Chosen. It uses the same `Steps` and surveys as the routes. |

The readers step of all the streams is one commit, so whatever would refuse one changes none, and no policy need be stored for later. The plan runs the same code on an edit that is never committed.

### 200 streams beside one

`EstateSpeed` migrates 2 million unevenly spread events as 200 streams, and as one stream of 200 partitions. These are single runs, on three cores of a busy machine for all seven processes.

| build | 200 streams | one stream | ratio |
|---|---|---|---|
| The job alone | 52.1 s | 24.6 s | 2.1 |
| The coordinator rests by all the partitions under way, and it and the disks gather their commits | 51.0 s, under a profiler | 18.3 s | 2.8 |
| The scrub and the deletions group a node's replicas once for each look | 25.8 s | 20.6 s | 1.25 |

**Wrong guess.** We blamed polling and conflicting commits, and that change showed no gain by itself. The profile had 43% of the shared loop in the scrub's tick, which sorted all of a node's replicas once for each stream.
Not done: a partition of a small stream is still cut into eight ranges, where the wide stream's has three.

Later, three rounds in turn on 14 cores of their own gave 11.3, 11.6 and 11.4 s against 8.5, 8.2 and 9.0 s: **1.33, 1.41 and 1.27**. The nodes' processor time was 110 to 113 s against 77 to 88 s.
For these the partitions were filled one after another. Filled side by side they had not finished in two minutes, since each plaintext batch costs its own sync.

## 500 topics

With the code of f7032a39 and 32 nearly idle cores, `./shredlog test EstateRunbookTest -Dtopics=500` passed in its one run, of 158 s. The import's command took 18 s and the migration's 14. Promotion stopped writes for **2.9 s**.
An hour before, on a machine with a load over 800, its import had not finished, and we didn't trace why. The rest of this section is from earlier tries.

`EstateRunbookTest -Dtopics=500` has 1,000 partitions, with Kafka on the same three cores. Through a kill of the controller in each, the import made its streams in 105 s and the migration took 248 s. Drafting took 75 s, and the plan 31 s. One node had 122 threads.

Promotion was then refused. With two events a second in each topic, the import was behind, and 5 s did not drain it.

We suspected the comparison, which read each topic's last event back whenever that topic had been quiet for 2 s. It is a broker that can be put back to an image, so silence is now judged for each broker.
That was not enough. In the next run, at a load of 70 to 95 on 32 cores, the import still fell behind, and Kafka took most of a core. We have no profile of that run.

With an event every 5 s in each topic it kept up. Promotion stopped writes for **9.7 s**, from the source's last acknowledgement until all 500 streams had acknowledged an event. That is one run, on the same cores, with unmigrated streams.

| asking the source | draining | groups | history | closing | last look | commit |
|---|---|---|---|---|---|---|
| 1.0 s | 2.5 s | 1.1 s | 0.9 s | 0.3 s | 0.4 s | 0.2 s |

The rest is the command's start, its checks of topics and features, and the producer's retries. A node logs these parts as "Timing of promoting".

### The profile

We ran the refused case again: 1,000 events a second over 1,000 partitions, with Kafka and all seven processes on four cores. With no change to the readers it kept up, on 3.4 of those cores, and promotion stopped writes for **5.3 s** (one run, unmigrated streams).
So the refusal had come from three shared cores being too few. One node's samples in 15 s were:

| threads | samples | of which |
|---|---|---|
| `raft` | 675 | Ticks of 1,000 groups, 143 |
| The import's, and its admin client | 592 | Working out which partitions it leads at every step, 184 |
| `loop` | 352 | The balancer, 132; watchers of the metadata, 74 |
| `disk` | 244 | Each partition's own sync, 162. Plaintext may not enter the shared journal. |
| Others | 442 | |

Kafka took 0.6 of a core, most of it for fetches. Three changes followed: shares are worked out four times a second, a reader that has caught up rests for half a millisecond for each partition, and the comparison saves once a second while events come.
Together they took the import's threads from 26% of a node's samples to 23%, in a run that also drafted policies. The first took `Shares` from 36% of those threads to under 10%. The other two were not measured alone.
The rest costs a moved consumer up to about half a second until promotion, at 500 partitions a node.

**What still fails.** The whole runbook at that load, on four cores of which two were shared and with a busy disk, did not finish. It imported through the kill, drafted in 609 s and planned in 206 s.
The backfill gives way to live work and there was no core to spare, so we ended it after two minutes, at an estimate of 1.8 h. Its profile had 12% in `ServedReport`, which sorted all of a node's replicas for each stream. That is fixed, and not timed.
Most of the cost is for each busy partition, and not the import's own.

## One topic, beside 0.3.0

Two million orders in 12 partitions, with uneven buyers, were sealed on their way into a new cluster and compared, on 14 cores. The releases ran in turn.

| | seconds | the nodes' processor seconds |
|---|---|---|
| 0.3.0 | 14.4, 10.1, 10.5 | 104, 84, 84 |
| With shared readers, and all else since | 13.8, 12.1, 13.2 | 100, 95, 103 |

The median is a quarter slower. These are cold JVMs, and we have no profile that says which change did it.

## The plan's estimates

The disk was first estimated from the source's bytes. In a move of 23 topics that was 1.4 to 3 times too much for most, 6 and 13 times for two compacted ones, and 15 and 46 times for Debezium's, which come uncompressed. Such a figure can fail a plan.
The sample is now compressed as a stream would store it, and counted by the offsets that it spans. An envelope counts 35 bytes and not 48, since nonces compress. Nodes on one host count its cores once.
In a second move the estimates were 0.3 to 2.3 times the sealed size, and 0.7 and 1.3 for Debezium's. Some still included their plaintext's copy. Those that were too low had come live, in batches too small to compress.

## A whole estate

We twice moved 23 topics by the manual to an open cluster, beside Debezium on distributed Connect, two exactly-once Streams jobs, an idempotent and a transactional producer, and two groups. Each changed only its address.
The first move found [trial-1](bugs/import/trial-1-connect-at-the-source.md) and [trial-2](bugs/import/trial-2-streams-purged-past-the-import.md). In both, every acknowledged order, payment and row change was stored once, and a job's counts were exact.

**Wrong guess.** In the first, one group missed two payments, and we suspected the copied position. It had itself committed past them at the source as it closed (librdkafka 2.0.2, storing offsets by itself). In the second it stored its own, and missed none.

The second ran on overloaded cores. Its first promotion was refused, since a group's position "could not be stored here yet", and the next succeeded. That is [trial-3](bugs/import/trial-3-a-busy-group-refused-promotion.md).
The transactional producer timed out in the four minutes between.

### Last orders that were not the newest

After the move, a Streams job's "last order" was not the newest for some buyers. The trial's job regroups six partitions, keyed by order, by their buyers, and keeps whichever order comes last. Nothing orders two partitions, so it can only promise the last of *some* partition.
We ran it on Kafka alone, then moved it with its 16 topics, and sent 4,000 more orders. This is one run; the first trial's data was not kept.

| | buyers | not the newest | not the last of any partition | an order from before the move, though they have a later one |
|---|---|---|---|---|
| Kafka alone | 1,999 | 1,031 | 0 | |
| After the move | 2,000 | 736 | 0 | 0 |

So it is the job's own doing.
