# Partition leaders import with Kafka's own consumer, and check with a second one

## Problem

An import must keep offsets, resume after any crash, never skip an event in silence, and let a consumer move with only its address changed.

## Options

| question | chosen | not built |
|---|---|---|
| Where it runs | On each partition's leader, so it follows fail-overs and grows with the cluster | A separate process to deploy and watch |
| How it reads | Kafka's consumer, which handles transactions, TLS and SASL | Our own fetcher, which could pass batches through whole but must track aborted transactions |
| Where progress is kept | The log's end, with each load a compare-and-set | A checkpoint, which can disagree with the log |
| How groups follow | A pass each second, and one more before any consumer joins | The timer alone, which would repeat up to a second of events to a consumer that moves quickly |
| How it is checked | A second read of the source against the consumers' read path | The copier's own tallies |

The client reads on in a recreated topic without saying so. The topic's id is therefore confirmed after events arrive and before they are written.

## Speed: the aim was missed

The aim was to match MirrorMaker 2 while also sealing. Against three syncing replicas we reached 57% and 83% of its rate, in two runs on a saturated machine.
No run was made on a quiet one.

The whole job took about 160 CPU-seconds for 5M events, start-up included: sealing 27, compiling 25, both reads of the source 21, reading back to compare 15,
garbage collection 15, and the loops, network and disk 38. The comparison runs beside the copy, and takes cores from it.

| step, all measured here | copied, as a share of MirrorMaker 2 into one broker in the same run | also compared |
|---|---|---|
| One copier and one checker a node, 512 KiB batches | 0.45 | 0.31 |
| 192 KiB batches | 0.44 | 0.27 |
| Up to four lanes a node | 0.30, 0.35 | 0.27, 0.34 |
| Confirming the topic's id once for 6 MiB, not once a poll | 0.50, 0.32 | 0.48, 0.30 |

We guessed that one thread a node was the limit. Lanes only let the comparison keep up with the copy: any other gain is lost in the noise. A profile then showed
the lanes waiting on the source to confirm its id, for 13 of 32 thread-seconds. That fell to under 3, and they now wait on the log's append path.

Untried: holding the comparison back until the copy has caught up, and passing batches through without decoding them twice.
