# hunch-191: a join that was refused removed the static member of its name

**Found by** a tester (a model), by reading. A test then showed it. The fix of [taps-5](taps-5-static-member-goes-back.md) caused it.

**How it showed.** A static member ran under `group.protocol=consumer`. A classic consumer with its instance id and too short a session time-out was refused, and the group was left empty.

**Cause.** The former self was removed before the coordinator had checked the join.

**Fix.** The same join is first made with no instance id. The coordinator checks that one's time-out, protocol and assigners, asks it to come again with an id, and keeps nothing of it.
It doesn't read the subscription, so one that no stock client would send can still remove the former self.

**Test.** `RebalanceTest.aJoinThatIsRefusedLeavesTheStaticMemberOfItsNameInPlace`.

**Cost.** One more call of the coordinator when a static member goes back to `classic`.
