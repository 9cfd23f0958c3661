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
An error that Kafka's client gives to no topic, such as a corrupt batch, still fails the whole reader each second.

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

## 500 topics

`EstateRunbookTest -Dtopics=500` has 1,000 partitions, with Kafka on the same three cores. Through a kill of the controller in each, the import made its streams in 105 s and the migration took 248 s. Drafting took 75 s, and the plan 31 s. One node had 122 threads.

Promotion was then refused. With two events a second in each topic, the import was behind, and 5 s did not drain it.

We suspected the comparison, which read each topic's last event back whenever that topic had been quiet for 2 s. It is a broker that can be put back to an image, so silence is now judged for each broker.
That was not enough. In the next run, at a load of 70 to 95 on 32 cores, the import still fell behind, and Kafka took most of a core. We have no profile of that run.

With an event every 5 s in each topic it kept up. Promotion stopped writes for **9.7 s**, from the source's last acknowledgement until all 500 streams had acknowledged an event. That is one run, on the same cores, with unmigrated streams.

| asking the source | draining | groups | history | closing | last look | commit |
|---|---|---|---|---|---|---|
| 1.0 s | 2.5 s | 1.1 s | 0.9 s | 0.3 s | 0.4 s | 0.2 s |

The rest is the command's start, its checks of topics and features, and the producer's retries. A node logs these parts as "Timing of promoting".
