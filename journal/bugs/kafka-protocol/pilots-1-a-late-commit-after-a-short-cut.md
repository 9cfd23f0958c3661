# pilots-1: a late commit replaced later ones after a short cut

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

**Fix in 0.7.0.** The fence is set as a node begins to lead a shard, and no longer as it leaves one. Only a connection that is older and then commits is closed, once, so Java's and librdkafka's appends and fetches, which have other connections, are left alone. Replies leave in order, so on a shared connection the earlier appends are answered first.

A tester's lead in the same class was real too: `w1` on `t21` and `w2` on `t11` had one hash, and closed each other's connections. Names are now hashed with murmur2.

**Tests.** `OvertakenCommitTest` and `LateCommitsTest`.
