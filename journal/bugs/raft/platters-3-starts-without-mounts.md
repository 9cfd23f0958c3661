# platters-3, -2: starts without mounts cost a recovery

**Found by** the tester of [anvils-2's fix](anvils-2-replaced-disks-passed-for-current.md) (a model), on real processes.

**platters-3.** Every machine started without its mount, and founded a fresh cluster of the same id. The mounts were then mended one machine at a time. Every real disk was called an old copy, the keepers' too, and nothing could be read. Mending them all together worked.

**Cause.** The fresh cluster's disks took [generations](../../disks-have-generations.md), and so replaced the real ones.

**Fixed in part.** A disk that has only founded groups replaces none (`ReplacedDiskTest.norDoesFoundingTheGroupAfreshOnThem`). In two runs since, no disk was called old and the ledger had a leader. But the controller had none, one or two log nodes didn't answer `node vouch --all`, and after `cluster recover` no event was read, in one run for 60 s. The cause is not known. 0.6.0, in one run, also needed both commands, and then served all ten events.

**platters-2.** Two of four log nodes ran for 20 s on empty folders. Back on their own disks, half of the partitions and a key shard had no leader. `key-shard recover` and `partition recover-all` brought back every event. 0.6.0 healed by itself.

**Cause,** from reading. A generation is for a whole disk. An empty one catches up in the groups that still have a majority, and so replaces the real disk in the others too. Proposed: judge a replaced disk group by group.

**Both are still open.** `testing/bugs/raft/platters-3.py` and `platters-2.py` are expected to fail.
