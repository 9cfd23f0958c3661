# squalls-3: kafkajs runs out of retries in an outage of the keepers

**Found by** a tester of the leases (a model), on four cores.

**How it showed.** `ExactlyOnceTest.idempotentProducersOutlastARegistryOutageAndALeadersDeath` failed in four runs of five. Each time kafkajs gave up with `KafkaJSNumberOfRetriesExceeded`, after retriable errors only.

**Cause.** The test's script leaves kafkajs at five retries, whose pauses add up to about 10 s. The outage is 8 s and a restart. So it passes only if the keepers start quickly, or a node holds a request for long.

A script of the same shape started three producers, on two clusters that shared four cores. It ran once.

| started after the keepers' death | 0.3.0 | since [known-12's fix](../cluster/known-12-paused-machines.md) |
|---|---|---|
| 0.5 s | gave up after 21 s | gave up after 19 s |
| 2 s | gave up after 15 s | gave up after 16 s |
| 4.5 s | first try held for 3.9 s; succeeded after 19 s | first try refused after 0.4 s; gave up after 8 s |

So 0.3.0 has it too, and the fix may have made it likelier, by refusing sooner. The test itself was not run on 0.3.0.

**Fix.** A node with no lease holds a refusal back for up to 1.8 s, or until it has one again (`OutagePacing`). Only the answer is delayed, so what is admitted doesn't change. Six tries then span about 20 s.

Holding the request itself until the lease returns would save the retry too, but changes admission.

**Test.** `AppendTest.aProducerWithKafkajssFiveRetriesOutlastsAnOutageOfTwentySeconds`.

**The test was wrong too.** In a whole run on a busy machine, before this fix, kafkajs spent its last two retries on the killed node, which refused the connection. No server can delay that, so the test also timed how soon five processes start.
Its other clients retry for minutes, and kafkajs's source means an idempotent producer to retry for ever, but its default is lost in a merge of settings. That test now gives kafkajs the setting, as the manual does. Its faults, and its demand of every event exactly once, are the same.

**Cost.** Each answer passes one more stage of a future, which was not timed. In an outage a refusal takes 1.8 s longer.
