# legatees-10: a paused machine gave leases on old metadata

**Found by** the fixer of takeovers (a model), in the simulator, from a lead.

**How it showed.** A relay was paused, and a change was enforced. When it woke, a node that was cut off with it got a lease on metadata without that change. So it was with the controller's old leader, among five nodes, if its clocks were stopped too, as a hypervisor can.

**Cause.** Each went by its own clock: the relay had "just" heard the controller, and the leader had yet to miss its followers.

**Fix.** The leader answers a watch only once a majority has confirmed it. A node sends its relay its own time, which comes back only once the controller has answered a later watch, and counts its lease from that (`RelayProofs`).

**Test.** `EnforcementTest.aRelayOrLeaderThatWasPausedGivesNoLeaseOnItsOldImage`. Each half failed without its own fix.

**Cost.** Watches share one more round of messages among the controller's replicas. The relays' call is new, and waits for the switch.

**Wrong guess.** The first test blamed the relay, but that node was also the leader. It failed just the same after the relay's fix.
