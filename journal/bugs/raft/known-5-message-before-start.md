# known-5: a replica took messages before it had started

**Found by** the simulator, in `system` seed 72001434. A search of the known faults (a model) traced it.

**How it showed.** A node halted on a missing `snapshot.next` or a damaged `snapshot`.

**Cause.** `ReplicaHost.open` queues a replica's first step and then lists it, so a delivery that was already queued ran first. It began a snapshot's fetch, the late first step cleared `busy`, and a second fetch wrote the same file.

**Fix.** `HostedReplica` drops messages until its first step has run. It also leaves its commit mark alone until then, since the mark has not been recalled yet. Requests for snapshots and entries are queued behind the first step, and needed nothing.

**Test.** `OpeningTest`: 5 seeds of 10 failed before. **Cost.** None: the leader repeats the message.
