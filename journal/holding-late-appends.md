# Holding appends while a leader is late

## The problem

On [300 one-core machines](the-rack-before-0.4.0.md#the-curve), 93 batches were retried with no fault. 60 followed slow machines' handovers. 33 were refused by leaders that stayed, and nothing said why.
By the code there were two ways: the leader's 0.85 s lease had lapsed, or its check of the keepers' clocks had taken a second. 28 of the 33 came as the keepers' leader was found slow, which fits the second.

Both answered `NOT_LEADER`. The producer then fetched the metadata, found the same leader, and sent everything again.

## Options

| option | verdict |
|---|---|
| A longer lease | No. It must end before any follower votes, so every fail-over would be as much slower. |
| Take the append without the lease, since Raft won't commit it on a deposed leader | No. It could be [plaintext past a marker](bugs/cluster/vigil-2-woken-leader-writes-plaintext.md), on that leader's disk. |
| Ask the clock again after a failure, with a new mark | No. The sender's rights were checked when the request came. A node that has been paused doubts itself for 5 s, and a second try could outlast that. |
| Let `Admission` answer "wait" | No. A batch would pass `TransactionGate` again on each try, and that counts how often it has seen a sequence. |
| Check the lease on the connection's thread, before the Raft loop's turn | No. The lease lapses because that loop is stalled, and so while the batch is in its queue. |
| Wait in front of the gate, on the Raft loop, and give the same clock check longer | **Chosen.** |

## The design

A request may wait until 2.5 s after it came, since the shipped client settings allow 3 s. `HeldAppends` keeps a partition's batches in order while its replica leads without a lease. A connection's next request waits for its turn as before, so nothing overtakes.
`Admission` is unchanged, and decides afterwards. A leader with no majority steps down after 2 s, which ends the wait.

The clock check keeps its mark. It goes past its second only while one of the request's replicas leads, and only if the node has found no pause and begun no new series of readings since the request came.

A node's 5 s lease from the keepers is not waited for. Its lapse is a fault.

**Handovers.** A slow node gave its partitions to any replica that had not yet been found slow, and got them back as soon as it was just under the limit. A node whose wait for a core is half of that limit is now *crowded*: it keeps what it leads, and is handed nothing.
It tells its peers that it is slow, so 0.5.0 understands it, and an unfit node can still hand over to it. Calling it doubtful would have left an unfit node with nobody.

## What it gave

In `HeldAppendsTest`, a producer appends every 50 ms while its leader hears no heartbeats' replies for 1.5 s, or no clock for 2 s. None is refused, and all keep their order.

## What it costs

A leader that is really cut off from its followers refuses new appends after 2 s, and not 0.85. A producer that had one in flight already waited that long, since Kafka answers in order. One that is cut off from the keepers alone refuses after 2.5 s, and not 1.

## What is left

[On 300 machines](stores-on-real-machines.md#the-curve), every retry that was left followed a change of leader. A handover still costs each producer one retry, since Kafka's clients learn of a leader only from a refusal.
