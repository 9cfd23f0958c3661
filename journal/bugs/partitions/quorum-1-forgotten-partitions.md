# quorum-1: a stream made since the images gave its offsets out again (also quorum-2)

**Found by** the tester of the core under load and faults (a model).

**How it showed.** All log nodes were restored from images that were older than a stream. If one controller node started late (quorum-1), or the controllers had machines of their own (quorum-2), the stream acknowledged new events at offsets 0 to 4, which others had had.

**Cause.** Its founders had no trace of it, so they founded it again, and elected a leader unanimously. Only the controller marked such a stream for a skip, and only if the controller had itself gone back, and was up before the first append.

**Fix.** The group decides. A placement records its founders' disk eras ([storage-9](../raft/storage-9-restored-founder.md)). An empty founder whose disk is in another era votes for an empty candidate only in a term that counts as many recoveries as the witnesses have met old disks, and stands in such a term itself. The first append then skips as after `partition recover`, and 32 times more, for what the forgotten log had skipped.
It does not stand if a sound majority answers its poll, so one restored node skips nothing. A founder that is opened just before its disk is found to be old now stands like one opened just after, or none of them could be elected.

**Not chosen.** Letting the winner judge from the votes: a sound node that was away for the partition's whole life can win, and can't tell a rolled-back voter from one that has only restarted. Waiting for the controller: it knows nothing in quorum-2.

**Test.** `ForgottenPartitionTest`.

**Cost.** No new message or format. A stream that is made before a majority of its restored founders have told the controller their eras, or by a node of an older release, skips for nothing. So does one that had no events. A founder on an older release does not hold its vote back.
