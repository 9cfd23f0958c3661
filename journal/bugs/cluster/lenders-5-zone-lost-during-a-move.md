# lenders-5: a zone that is lost while a replica moves inside it leaves the group with no leader (open)

**Found by** the tester of the core (a model).

**How it shows.** Drain a node whose zone has another, and kill both while a group has four voters. The two other zones have no majority until one of the two returns. Nothing is lost.

**Cause.** A move promotes the new replica, and then removes the old one. In between, one zone has half of the votes.

**Tried.** The removal used to wait for the next tick, about a second later. It now follows the promotion at once, and the tester's script, which polls for four voters, no longer met the state in one run. The window is still one commit long.
Removing first is no better: the group then needs both of the other zones. Only a joint change of members closes it, which is a new kind of Raft entry.

**Test.** `RedundancyTest.aGroupOutlivesTheZoneWithinWhichItsReplicaIsMoving`, which is expected to fail.
