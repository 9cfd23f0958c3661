# pilots-1: a late commit replaced later ones after a short cut

**What users can meet.** A timed-out commit can replace later ones if it was sent to a node that didn't coordinate its group, and arrives just after that node has begun to. The next commit mends that.

**Found by** the tester of clients and connectors (a model), once in three cuts. Two raw connections then showed it every time.

**How it showed.** A Java consumer with a time limit of 3 s was cut off for 4 s while it committed offset 20. It reconnected and committed 100. At 7 s the group's offset fell to 20.

**Cause.** The client's kernel delivered the first commit on the abandoned connection. A request is doubted only after 7 s of silence, and the member's generation was still right.

**Fix, for members.** A member has one connection to its coordinator. So for 15 s after it commits on a newer one, a commit on an older one is refused (`LateCommits`). A shorter silence was not tried: any limit leaves a gap for a client with a shorter one.

**Fix, for a consumer that picks its own partitions.** It has no member id, and two live processes may share a client id. So if that client id has committed the same partition on a newer connection, the commit waits a second, and is dropped if its connection has closed by then. The client closed it before it opened the next, so the end is at most a round trip behind. The kernel is asked too, since the end may lie behind further unread commits.

Refusing it outright would stop the older of two live processes. Hanging up on it would fail calls that are not retried, such as an asynchronous commit.

**What stayed in 0.5.0.** If a second cut or a proxy held back the connection's end for over a second, the sender passed for a live process. A member's late commit passed after 15 s, or if its shard had moved away and back.

**Fix in 0.6.0.** No time limit proves that a sender is alive, but a new connection does. An overtaken commit is dropped and its connection is closed, member or not, however late it is. So is any commit on a connection from before this node last gave up the shard. Refusing without closing fails: librdkafka and admin clients keep the connection, and would be refused for ever. Refusing only once lets the next of several late commits through.

The lead on a slow disk had the same cause. One connection's commits never overlap, and those of two are compared only as they enter the coordinator, after the audit trail's wait.

**Cost.** Two live processes with one group, client id and partition close each other's connections, and an asynchronous commit then fails retriably. At most 100,000 entries are kept.

**What stays.** A late commit to a node that first gains the shard while it is on its way, unless it ends a silence of 7 s. Closing every connection that is older than the leadership would cut off the appends and fetches that share one.

**Tests.** `OvertakenCommitTest` and `LateCommitsTest`. `testing/bugs/kafka-protocol/pilots-1.py` shows what stays.
