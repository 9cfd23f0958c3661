# admitted-11: a busy librdkafka client waited for a dead controller

**Found by** the author of [gates-1's fix](gates-1-librdkafka-waited-for-a-dead-controller.md) (a model), by reading.

**How it showed.** The node that was named as the controller was killed. A client that kept using its connection to another failed to make a topic: "Timed out waiting for controller".

**Cause.** librdkafka asks again only on a new connection, and only idle ones were closed.

**Fix.** Any connection on which a node has been named that is now silent or removed is closed between two requests. One that produces without idempotence is spared, since its events could be stored twice.

**Test.** `DeadNodeTest.librdkafkaGoesOnWithoutTheNodeThatItWasToldIsTheController`, with a busy client.

**Cost.** When the last log node stops, librdkafka clients that may administer connect once more to the others. An admin call that is sent just then may fail.
