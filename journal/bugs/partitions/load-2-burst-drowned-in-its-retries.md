# load-2: a burst drowned in its own retries, and a flood shut out a quiet producer

**Found by** a tester with a recorded history (a model).

**How it showed.** On two cores, 30 idempotent kcat producers each sent 100,000 events with the recommended time limit of 3 s. After 160 s none was done, where a limit of 60 s let all finish in 81 s. On four cores, 20 flooding producers left a quiet one unanswered for over 20 s.

**Cause.** All of a node's requests waited for sealing in one queue. Once that took over 3 s, producers sent their requests again, and each repeat was sealed before the partition could recognise it. So the queue never shrank.

| option | verdict |
|---|---|
| Refuse, retriably, what has queued for a second | Not built. A producer with `acks=0` or no retries would lose events, and one that isn't idempotent would reorder them. |
| Drop the requests of closed connections | Not built. A connection's end waits behind its unread requests, and producers that want no answer close on purpose. Once repeats are cheap, an idempotent producer's abandoned request is work done early. |
| Ask the partition about each batch before sealing | Not built. It adds a trip to the Raft thread to every append. |
| Remember the large batches that were lately taken | Chosen. It is only a guess that saves work, and the partition still decides. |

**Fix.** `TakenBatches` spares a repeat of 8 KiB or more its preparation. Requests of over 32 KiB take turns by connection, in equal bytes, and may fill only four fifths of the sealing memory, so small ones don't queue behind them. The listener gives its request memory first to the principal that holds least.

**Tests.** `OverloadTest` and `RequestMemoryTest`. In one run of the tester's burst on two cores of a busy machine, all 30 producers were done in 63 s with the 3 s limit, and in 112 s with the 60 s limit, which ran first. Every event was stored once, by count.

**Cost.** A look-up under a lock for each large batch, and under 1 MB a node. It was not timed.

**Limits.** Retries of producers that aren't idempotent, and kafkajs's, are still sealed. A client with many connections has as many shares.
