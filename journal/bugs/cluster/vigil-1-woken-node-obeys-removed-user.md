# vigil-1: a node that woke from a paused machine let a removed user erase a person and delete a stream

**Found by** the tester of the core (a model), who stopped a process's clocks with a preloaded library. vigil-2 and vigil-3 have the same cause.

**Cause.** Leases go by a clock that the pause had stopped. The fix of known-12 asked other nodes the time only before events, offsets, keys and exports were sent.

**Fix.** It is now asked before every append, before every admin request that changes something or comes to a secure cluster, and before any answer about a consumer group.

**Tests.** `DoubtedClockTest`, which leaves a real node with nobody to ask, and `PausedMachineTest.aLeaderWhoseClockStoodStillWritesNoPlaintextAfterItsSuccessorsMarker`.

**Cost.** Each of those waits for a round trip to half of the keepers, and up to 1 ms more. An append is sealed meanwhile. A node that loses touch with most of the keepers refuses them for up to 6 s.

**Not covered.** Logins, metrics, and Kafka's metadata and descriptions of topics still go by the lease alone. A commit is not answered until the clock is confirmed, but it is made if the paused node still leads its shard. These are part of known-12.
