# sites-3: nodes that reach only the keepers can keep their clients

**Found by** reading the test of [sites-1](sites-1-two-cut-off-nodes-kept-their-clients.md), which passed only once the keepers were frozen too.

**How it shows.** A node that has lost the controller and every leader, but reaches half of the keepers, goes on greeting clients and hangs up when they ask for a leader. With two such nodes, that is what held librdkafka in sites-1.
The greeting has been seen. The stall follows from reading, and has not been run with a stock client.

**Cause.** A greeting is checked only while the node is not `isInformed`, and the keepers keep it informed. Their metadata is fresh, but that doesn't help: `LeaderFinder` learns of leaders only from a group's replicas, or from an image that the controller or a relay has just confirmed.

**The bug is still open.** The greeting could be checked whenever the controller has been silent for 5 s. While there is no controller, every new connection to every node would then wait a second or more.

**Tests.** `ListenerEdgesTest` asks such a node to refuse a greeting, and is expected to fail.
