# moors-1 and specs-2: appends with `acks=0` were dropped in silence

**What users can meet (specs-2).** A producer with `acks=0`, which is kafka-go's default, loses what it sends to an import before the promotion. Only the `appends-dropped` alarm says so. [Start it afterwards](../../../docs/import.md#moving-producers), or give it `acks=all` and retries.

**Found by** the readers of public reports and of clients' sources (models), with kafka-go, whose default is `acks=0`.

**How it showed.** Each event that a policy refused took the next good one with it: 20 of 180. And a producer that was moved before its import's promotion lost all that it sent meanwhile. There was no alarm in either case.

**Cause.** The node answered every failure by hanging up, as Kafka does. Such a client never reads, so its next write went into the closed connection. Kafka seldom refuses an event for its content, but a policy does. A refused batch also held back the rest of its request, which is right only for a client that sends it again.

**Fix.** Each batch of such a request is appended alone. The node hangs up only for an error that Kafka cures by new metadata. Every failure raises `appends-dropped`, with the stream, the client and the reason. The import's runbook starts producers that don't retry after the promotion.

**What no server can mend.** The refused batch is still lost, with any good events in it. Holding appends until a promotion was weighed: the wait has no bound, the client reports success meanwhile, and it would stop the connection's other streams and its requests for metadata. So specs-2 stays a known issue, with a test that is expected to fail.

**Test.** `UnansweredAppendsTest`, all of whose cases failed without the fix.

**Cost.** A request with `acks=0` for several partitions is admitted a batch at a time. That was not measured.
