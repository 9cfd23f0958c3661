# relays-4: a member on the newer protocol kept a classic group from forming

**Found by** the tester of clients and imports (a model). The fix of [apps-9](apps-9-forming-group.md) caused the repeated tries.

**How it showed.** A static classic member began a group, and one on `group.protocol=consumer` came 1.5 s later. In 2 of 24 groups nobody had a partition after 70 s.

**Cause.** Each try at converting the group threw the classic members out of their joins, and then failed, since it had no protocol yet.

**Fix.** While a classic group gathers its members, a newcomer is told to try again and the coordinator isn't asked (`ProtocolChanges`). One of the group's own static members is let through, since the group waits for it.

The first fix went by the group's description alone, and the finder's script still stopped 1 group of 24. A description can miss a join that has just been sent, so a newcomer also waits while a static member's classic join is unanswered.

**Tests.** `ListenerEdgesTest.norIsTheClassicOneThrownOutOfItsJoin` and `norAStaticOneThatComesAtTheSameMoment`.

**Cost.** Every join by the newer protocol waits for a look at its group, and for a classic rebalance to gather its members.
