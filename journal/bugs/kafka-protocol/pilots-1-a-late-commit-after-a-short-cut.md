# pilots-1: a late commit replaced later ones after a short cut (open in part)

**Found by** the tester of clients and connectors (a model), once in three cuts. Two raw connections then showed it every time.

**How it showed.** A Java consumer with a time limit of 3 s was cut off for 4 s while it committed offset 20. It reconnected and committed 100. At 7 s the group's offset fell to 20.

**Cause.** The client's kernel delivered the first commit on the abandoned connection. A request is doubted only after 7 s of silence, and the member's generation was still right.

**Fix, for members.** A member has one connection to its coordinator. So for 15 s after it commits on a newer one, a commit on an older one is refused (`LateCommits`). A shorter silence was not tried: any limit leaves a gap for a client with a shorter one.

**Fix, for a consumer that picks its own partitions.** It has no member id, and two live processes may share a client id. So if that client id has committed the same partition on a newer connection, the commit waits a second, and is dropped if its connection has closed by then. The client closed it before it opened the next, so the end is at most a round trip behind. The kernel is asked too, since the end may lie behind further unread commits.

Refusing it outright would stop the older of two live processes. Hanging up on it would fail calls that are not retried, such as an asynchronous commit.

**What stays.** If a second cut or a proxy holds back the connection's end for over a second, though the commit got through, the sender passes for a live process. `LateCommitsTest.evenIfItsConnectionsEndIsHeldBack` is expected to fail.

**Cost.** One lookup for each member's commit, or for each partition of any other, and at most 100,000 entries. A live process waits a second each time a newer one of its client id has committed its partition.

**Tests.** `OvertakenCommitTest` and `LateCommitsTest`. On real processes, raw connections sent one late commit, or three together, and closed 0.2 s later. The offset fell to 20 before the fix, and stays at 100 with it.
