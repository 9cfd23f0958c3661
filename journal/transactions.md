# Transactions

**Problem.** A transactional producer, and so `exactly_once_v2`, was refused at its first call. An estate that had one could not move.

## The coordinator

Kafka's is Scala, bound to its own log, so we wrote one to KIP-98. Its groups are placed at the first use, and other clusters have none.

| weighed | verdict |
|---|---|
| Commit the participant, and then open it | Two commits in a row. Doing both at once is safe: if only the participant succeeds, the producer isn't told to write, and the participant later asks. The gain was not timed by itself. |
| Answer a commit once it is decided, as Kafka does | The next transaction waits for the ends anyway. We wait up to 2 s, so that what is acknowledged can be read. |
| Mark each entry as transactional | Not needed. An entry belongs to whatever its producer has open at that place in the log. |
| Serve aborted events to `read_uncommitted` | Every feature would have two logs to get right, and there would be two page caches. |

## Delayed requests

In the protocol that most clients speak, a request names no transaction, so a delayed one counts for the next (KAFKA-17754). KIP-890's cure needs new clients.
Ours is the *challenge*: a request on a connection that may have been given up is refused once, retriably, and only a live client asks again.

The design challenged every request to the coordinator, and trusted any connection opened since the last. It did not hold as written:

- **A proxy can delay a connection together with its first request.** A new connection is trusted only if its client has waited for an answer there. kafkajs doesn't on an open cluster.
- **It assumed that librdkafka takes a new epoch after a batch of unknown outcome.** Its source shows otherwise: an abort purges the retry queue and moves `epoch_base_msgid`, so the next transaction uses the same sequences.
  A delayed batch would join that transaction, and the real one be acknowledged as its repeat. So after an abort batches are challenged too, and a sequence that an earlier transaction used gets error 59.
- **Only an end needs the challenge,** and not in an epoch's first transaction. A delayed request to add a partition tears nothing.

`TransactionModelTest` holds back 15% of requests, loses 5% of answers and cuts the power four times in each run. Its four seeds show no fault.
With the challenge of ends defeated it finds aborted reads, torn transactions and lost writes. Without that of batches it finds aborted reads, in five of eight seeds.

With real clients and a killed node, one of kafkajs's 200 transfers had only one of its two events. Both partitions had as many hidden offsets, so the other was never stored.
That was [atoms-5](bugs/kafka-protocol/atoms-5-kafkajs-skips-a-partition.md).

## Backups

| weighed | verdict |
|---|---|
| Take the ends, and wait for the stable offsets to reach them | A transaction that commits between two partitions' ends is torn, and one that stays open for an hour holds the backup up. |
| Hold new transactions until none is open | Some jobs always have one open. |
| Number the commits, and cut at a number | Partitions would have to remember where every committed transaction lies. |
| Hold commits for a moment, and leave out what is open | Chosen. It stores nothing, waits for no producer, and gets the offsets of the same moment. The next backup copies afresh from the first open event. |

## Speed

The aim is twice the rate of Kafka that syncs. On an idle machine it was [2.2 to 2.6 times](../docs/benchmarks.md#transactions), with commits' p50 at 51, 59 and 50 ms against 124, 116 and 120, and 3.8 to 4.3 ms of CPU each against 21 to 22.
`a6860da4`, on another such machine, gave 614, 596 and 610 a second against 230, 242 and 252.

The first warmed pair of runs had 16 producers and the servers on three cores that other work kept busy.

| | transactions a second | a commit's p50 | p99 | servers' CPU each |
|---|---|---|---|---|
| Shredlog | 76 | 206 ms | 326 ms | 27 ms |
| Kafka that syncs | 49 | 332 ms | 692 ms | 52 ms |

Both were starved, so these say little. A cold pair of 5 s gave 20 and 18. In a profile of one node, half the CPU was on the `raft` thread, and 8% went on decoding CBOR.
Each partition commits three entries for a transaction: its opening, its batch and its end. One call for all of a node's participants, and binary forms of those entries, have not been tried.

## Cost to other streams

They store no more bytes and make no more calls. An append tests an empty map twice and an empty list once, and a read compares two numbers for each entry. This was not timed by itself.
With every change since 0.3.0 together, [small appends](../docs/benchmarks.md#small-appends) take less CPU, but Java's take longer. We have not traced that.
