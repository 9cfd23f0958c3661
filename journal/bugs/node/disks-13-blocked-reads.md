# disks-13: a leader whose disk blocked reads kept its partitions

**Found by** the tester of disks (a model).

**How it showed.** With reads of the leader's files blocked, and its writes and syncs working, a consumer got nothing in 45 s. The leader stayed, and no alarm was raised.

**Cause.** A disk was judged by its syncs alone.

**Fix.** `FolderDisk` notes every open read in `OpenReads`, so logs, range files, snapshots and catching up are all covered. A read that is a second late is repeated on a thread of its own. If that is a second late too, the node is unfit: it hands over what it leads, and raises `node-unfit`.

**Not chosen.** Holding read times against the peers', as for syncs: a node that serves one replay from disk would seem slow beside peers that read from their caches. Judging the first read alone: background threads run in the idle class, and can wait seconds for a core in the middle of a read.

**Tests.** `OpenReadsTest`, and `LeadersTest.nodeWhoseDiskBlocksReadsLeadsNothingMeanwhile`.

**Cost.** A clock reading and an entry in a concurrent set for each read. Reads that take under 2 s each move no leader.
