# storm-3: `healthy` went by reports from before a node had stopped

**Found by** the simulation, in 7 of the first 40 seeds that could replace disks in turn.

**How it showed.** A node was started on an empty disk, and `cluster status` said `healthy` at once. So the next disk was replaced too, and then the third. Partitions, key shards or the master key were gone.

**Cause.** The controller keeps each node's last report for 5 s, and a new process sends its first after 1 s. Until then the old process's report spoke for it, as it did for a node that was still down. The test of [tools-1](../migration/tools-1-healthy-without-history.md) waits 3 s before it starts the node.

**Fix.** When the reports say `healthy`, the node that was asked puts the question to every node, and each must answer within 1 s. A node also counts its own replicas that are `unproven` or `behind`, which only their leaders did before.

**Test.** `HealthyTest.aNodesLastReportDoesNotSpeakForItOnceItHasStoppedOrHasAnEmptyDisk`, and the planted bug "healthy goes by the nodes' last reports".

**Cost.** One call to every node in each `cluster status` of a healthy cluster. A node of an earlier release only shows that it runs, and its report counts as before.
