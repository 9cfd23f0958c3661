# moors-1 and specs-2: appends with `acks=0` were dropped in silence

**Found by** the readers of public reports and of clients' sources (models), with kafka-go, whose default is `acks=0`.

**How it showed.** Each event that a policy refused took the next good one with it: 20 of 180. And a producer that was moved before its import's promotion lost all that it sent meanwhile. There was no alarm in either case.

**Cause.** The node answered every failure by hanging up, as Kafka does. Such a client never reads, so its next write went into the closed connection. Kafka seldom refuses an event for its content, but a policy does. A refused batch also held back the rest of its request, which is right only for a client that sends it again.

**Fix.** Each batch of such a request is appended alone. The node hangs up only for an error that Kafka cures by new metadata. Every failure raises `appends-dropped`, with the stream, the client and the reason. The import's runbook starts producers that don't retry after the promotion.

**Test.** `UnansweredAppendsTest`, all of whose cases failed without the fix.

**Cost.** A request with `acks=0` for several partitions is admitted a batch at a time. That was not measured.

**Fix in 0.7.0 (specs-2).** The node does what such a client doesn't. `WaitingAppends` keeps a batch that was refused for now in a queue for its partition, tries the first every 250 ms, and sends the rest in order once it passes. A batch with bad records is sent again without them.

| option | verdict |
|---|---|
| Stop reading the connection while a batch waits | It stalls the connection's other streams and its metadata, and a client's close frees the request. |
| Let no batch enter before the last one's result | It keeps the order exactly, but allows one batch for each commit. A client that never waits would fill the socket's buffers with minutes of small batches. |
| Queue only after a refusal | Chosen. At first, batches that were already on their way could overtake the refused one, which was [herons-2](herons-1-unanswered-appends-that-wait.md). |

**What no server can mend.** The client reports success before any node has its bytes. So what waits is lost if its node stops leading, or beyond the bound on memory.

**Test.** `UnansweredAppendsTest`. Its two cases that demanded a dropped batch after a passing refusal now demand that it is stored.
