# platters-3, -2: starts without mounts cost a recovery, or the cluster

**Found by** the tester of [anvils-2's fix](anvils-2-replaced-disks-passed-for-current.md) (a model), on real processes. Their fixer (a model) found the case of the log nodes alone.

| case | how it showed | cause | fix |
|---|---|---|---|
| platters-3: every machine starts without its mount, and they are mended one at a time | The controller had no leader, two nodes never became ready, and 0 of 10 events were read after `cluster recover`. The ledger logged "The last root can't be opened". | The empty folders founded the cluster again. Its groups had the same names, terms and indexes as the real ones, so real replicas followed its leaders, or stood aside as contradicted. | [Two foundings refuse each other](../../one-founding.md). |
| Only the log nodes do | A controller's real replica was contradicted, and nothing had a leader until `node vouch --all`. | The controller began a second log at term 1. | Once a founder has had the metadata from a keeper, it begins a log only in a term that counts as a recovery. |
| platters-2: two of four log nodes do, for 20 s | Half of the partitions and a key shard had no leader until they were recovered. 0.6.0 healed by itself. | A generation was for a whole disk. An empty one caught up in some groups, and so replaced the real disk in all. | [The groups in which it never counted are spared](../../disks-have-generations.md#group-by-group). |

Generations were first blamed for platters-3 too, and did cause its first form, in which every real disk was called old (`ReplacedDiskTest.norDoesFoundingTheGroupAfreshOnThem`). The mixing of logs needs none of them. From reading, 0.6.0 has it as well, though in its one run it served all ten events.

**Afterwards,** on real processes, each case became healthy with no command, and served 10 of 10, 10 of 10 and 160 of 160 events.

**Tests.** `UnmountedFoldersTest`, `PeerNetworkTest.anotherFoundingOfTheClusterIsTurnedAwayOnAnOpenConnectionToo`, and `ReplacedDiskTest.disksAreNotReplacedInAGroupThatHadNoLeaderMeanwhile` with the three after it.

**Cost.** One more frame on each connection, and a list, nearly always empty, in a report, an answer and `witnessed-disks`. A new disk joins a group that it had named up to a second later.
