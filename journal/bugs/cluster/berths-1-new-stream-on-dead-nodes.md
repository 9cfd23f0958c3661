# berths-1: a new stream went to dead nodes while draining ones ran

**Found by** the tester of the core (a model), as a lead.

**How it showed.** A stream was placed on one live and two dead nodes. `stream create` succeeded, and the stream had no leader.

**Cause.** Short of usable nodes, `Planner` took any that was not draining before any that was.

**Fix.** It takes running nodes first. The drain then moves those replicas on.

**Test.** `RedundancyTest.aNewStreamTakesDrainingNodesRatherThanDeadOnes`.

**Cost.** None.
