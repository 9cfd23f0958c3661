# lenders-1: a new stream silently got one replica

**Found by** the tester of the core (a model).

**How it showed.** Of five nodes, two were dead and held nothing. Two others were drained, and the dead ones removed. A new stream had one replica, the cluster was `healthy`, and one lost disk lost 100 acknowledged events.

**Cause.** The drains counted the dead nodes as room, and a node that held nothing was removed unchecked. A new group then took as many replicas as there were nodes not draining.

**Fix.** Draining or removing a node needs three others for each of its roles, whether or not it holds anything. A new group takes draining nodes rather than fewer replicas, which covers a cluster that 0.4.0 left so.

**Tests.** `RedundancyTest.emptyNodesAreNotRemovedWhileOthersAreDrainedOnTheirAccount` and `aNewStreamTakesDrainingNodesRatherThanFewerReplicas`.

**Cost.** None. A group that already has too few replicas grows once three nodes can take it.
