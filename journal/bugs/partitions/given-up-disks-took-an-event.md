# Disks that a recovery had given up acknowledged an event

**Found by** the author of the fix of [menders-1](../backup/menders-1-lost-disks-undid-a-restore.md) (a model), by reading. The manual forbade starting such disks, but an old disk should cost time and never a right answer.

**How it showed.** A partition was recovered from one of its three replicas. That node then stopped, and the other two were started on their old folders. They elected a leader, which acknowledged an event. The recovered log overrules theirs, so the event would go when it came back.

**Cause.** Only `partition restore` recorded that earlier logs were given up.

| option | verdict |
|---|---|
| Compare the log with the highest number that any recovery has had | A recovery that is refused, since the lost nodes have just returned, would stop a sound partition. So could one that failed under 0.5.0, at the upgrade. |
| Record the recovery once it has taken effect | A crash between the two leaves no guard, so leaders would have to mend the record too. |
| Have the survivor serve only once every other node has the record or no lease | Each recovery would take 5 s more. It shortens only the time for which a majority that is cut off goes on, and that began before the command. |
| **Record it first, and withdraw it if the replica refuses** | Chosen |

**Fix.** `RecoveryCount` lists the numbers that stand. A leader whose log has not been through the last of them serves nothing, is not backed up, and raises `partition-replaced`. A restore begins with a recovery, so its own record went.

**Tests.** `GivenUpDisksTest`. Before the fix the event was acknowledged after one recovery, after two, and when the old disks were most of the old controller too.

**Cost.** If the survivor crashes between the record and the recovery, and the others then return, the partition serves nothing until it is recovered again.

**The first fix stopped only appends, fetches and backups.** A second reader (a model) showed that such a leader still answered searches. So `stream delete` passed a legal hold whose person was only in the recovered log, and `migrate readers` destroyed a readmitted person's value there. Each caller had asked Raft for its lease. They now ask `Partition.speaksForLog`, and both cases are in `GivenUpDisksTest`, where they failed before. Loads, transactions' markers and other commands are refused too, which has no test of its own.
The same reader showed that a lost reply to the record stops a sound partition as a crash does. Another recovery mends it, and the refusal now says where to look.

**What it leaves.** Recoveries from before the switch to 0.6.0 are not listed. Nodes that are only cut off go on until they hear of the record, or for the 5 s of their lease. Shards of consumer groups and of transactions have no such guard, so the manual still forbids starting the old disks.

## In 0.7.0: owned-1, owned-2, owned-20 and spanners-6

The first three are the gaps above, which a model listed from this page. spanners-6 was found by the tester of the operator's tools (a model): on three nodes, the manual's cure stopped the controller that `partition recover` needs.

| gap | fix | test |
|---|---|---|
| Shards of groups and transactions served on given-up disks | Each request asks `GivenUpLogs.mayAnswer`. | `GroupShardTest.aLogThatARecoveryGaveUp...`, `GivenUpDisksTest.theyCoordinateNoTransaction` |
| Such a log passed for the later one once it had dropped its entries | A snapshot records its last recovery. Keeping a given-up shard from compacting was weighed, but it may compact before it has heard. | `LastRecoveryTest` |
| Recoveries from before 0.6.0 were not listed | A leader lists the one that its log has been through. | `aRecoveryFromBeforeTheyWereListedKeepsThemOutToo` |
| Nodes that were only cut off went on after the recovery | It waits out their leases on the metadata. | `ifTheyAreOnlyCutOff...` |
| A recovery that failed as it began, or whose log was lost, needed two nodes stopped | `partition recover` takes a given-up leader, once every replica answers. | `aRecoveryWhoseNumberWasNeverHeard...`, `soMayOneWhoseThreeNodes...` |

A recovery also prefers a log that is not given up to one that has gone further in the later term.

**`recover-all` does it too,** against the first design. With every replica answering, it gives up only what no running disk has, which is what that command asks about. Shards of transactions have no other command, and after a restore from images each group that was recovered since would have needed its own. That covers the lead of a stream that was both made and recovered since the images.

**A number is still never withdrawn on a guess.** After a lost reply the command fails, and running it again mends the partition.

**Cost.** A recovery takes about 5 s more while a log node is silent. A node that reaches neither the controller nor the keepers now stops answering for groups and transactions, as it does for partitions.
