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
