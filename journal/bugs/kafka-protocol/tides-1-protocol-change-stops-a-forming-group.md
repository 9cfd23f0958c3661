# tides-1: a static member that changed protocol while its classic group first formed stopped the group

**Found by** the tester of the fixes to consumer groups (a model), with stock Java consumers. It is what the fixes to relays-4 leave, and shows without them too.

**How it showed.** Static classic members a and b started in a new group. After 0.2 s, b was closed without waiting, and started under `group.protocol=consumer`. In 18 of 30 groups nobody had a partition after 100 s, and the nodes had logged 422 MB of stack traces ("No value present"). With a pause of 1 s, 24 of 24 groups read. It also shows with a lone static member, or with a dynamic one beside it. Nobody waited to see whether such a group recovers.

**Cause.** `ProtocolChanges.joinByNewerProtocol` let one of the group's own static members through to `replaceItsClassicSelf` even if the group had no protocol yet. Each try at converting the group threw the classic members out of their joins and failed, and `MembershipApi.retriable` had the member try again at once.

**Fix.** No conversion is tried while a classic group gathers its members, which is the only state in which it has members and no protocol. The member's classic self is removed, so that the group doesn't wait for it, and it then waits as any newcomer does.

**Not taken.** The finder suggested removing that member after a conversion had failed. The others would still be thrown out of their joins once, and a static member that is can keep a new group waiting for its whole rebalance time-out.

**Test.** `FormingGroupTest`. Without the fix, the other member's join is answered with `REBALANCE_IN_PROGRESS`.

**Cost.** During a rebalance, a join that would be refused still removes the classic member of its instance id, which then joins again.
