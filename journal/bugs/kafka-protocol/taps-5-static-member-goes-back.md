# taps-5: static members that went back to the classic protocol left a partition with no reader

**Found by** the tester of clients and connectors (a model).

**How it showed.** Static member `a` had three partitions under `group.protocol=consumer`, and was closed. `b` joined under `classic`, and waited for its share. `a` came back under `classic` and got two. Nobody read the third, and no client had an error. Apache Kafka 4.4.0's broker does the same.

**Cause.** When a static member replaces the last one of the newer protocol, Kafka's coordinator turns the group classic. It rebalances only if the target assignment is out of date, though a member may not have been given its part yet.

**Fix.** Such a member's former self is removed before it joins. A group that turns classic on a member's leaving always rebalances.

**Not taken.** Never turning a group classic while it has members. The coordinator would go on assigning, and ignore the members' own assigners.

**Test.** `RebalanceTest.staticMembersThatGoBackToTheClassicProtocolLeaveNoPartitionUnread`.

**Cost.** A static member that goes back to `classic` causes a rebalance. Every static member's first classic join waits for a look at its group.
