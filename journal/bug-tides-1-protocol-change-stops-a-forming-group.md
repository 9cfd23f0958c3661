# tides-1: a static member that changed protocol while its classic group first formed stopped the group

**Found by** the tester of the fixes to consumer groups (a model), with stock Java consumers. It is what the fixes to relays-4 leave, and shows without them too.

**How it showed.** Static classic members a and b started in a new group. After 0.2 s, b was closed without waiting, and started under `group.protocol=consumer`. In 18 of 30 groups nobody had a partition after 100 s, and the nodes had logged 422 MB of stack traces ("No value present"). With a pause of 1 s, 24 of 24 groups read. It also shows with a lone static member, or with a dynamic one beside it. Nobody waited to see whether such a group recovers.

**Cause**, by the finder's reading. `ProtocolChanges.joinByNewerProtocol` lets one of the group's own static members through to `replaceItsClassicSelf` even if the group has no protocol yet. Each try at converting the group throws the classic members out of their joins and fails, and `MembershipApi.retriable` has the member try again at once.

**Still open.** No fix was tried: it was found too close to the release for one to be tested. The finder suggests removing the member of that instance id when `replaceItsClassicSelf`'s first heartbeat gives `UNKNOWN_SERVER_ERROR`. It has no partitions yet, so that costs nothing. A description's `protocolData` can't tell such a group, being empty in every state but `Stable`.

**Test.** `testing/bugs/tides/tides-1.py` is expected to fail. `CONTROL=1` brings b back under the classic protocol.
