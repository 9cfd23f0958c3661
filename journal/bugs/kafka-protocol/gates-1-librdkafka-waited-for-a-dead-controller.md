# gates-1: librdkafka's admin calls failed for minutes after the last log node died

**Found by** the tester of [the fix for errands-2](errands-2-request-ahead-of-its-closing.md) (a model), which caused it. No release had it.

**How it showed.** node-3 of three was killed. A client that had asked for metadata before, or in the next 3 s, failed to make a topic after 60 s: "Timed out waiting for controller". Releases 2.0.2 and 2.14.1 did the same. With Shredlog 0.3.0 the call took 3 s.

**Cause.** librdkafka is told that the last log node is the controller, and idles on another. It asks for metadata on each new connection and every five minutes, but not when it fails to reach the controller. Its one connection stayed up, so it never learnt of another. The author had expected the wait to end once the node was no longer listed.

**Fix.** The controller is the last log node that isn't silent. Each connection remembers whom it named, and an idle one is closed once that is out of date. The client connects again, and is told the successor.

| weighed, and dropped | why |
|---|---|
| Each node names itself again | An idle client's deletion of a busy stream would fail. |
| Every node closes idle connections while the last is dead | Clients would reconnect, and report errors, every few seconds of the outage. |

**Test.** `DeadNodeTest.librdkafkaGoesOnWithoutTheNodeThatItWasToldIsTheController`.

**Cost.** Such a call takes about 7 s. A node with an idle librdkafka administrator asks the controller for the silent nodes once a second.

**Limits.** A call that is sent to a frozen node waits for the client's timeout, as on Kafka. A connection that produces, consumes or is never idle for 5 s is not closed, so by reading, its client learns of the successor only when it next asks for metadata.
With one live log node nothing is closed, so there an idle librdkafka client fails once if it deletes a stream that took events in its silence.
