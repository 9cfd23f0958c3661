# watches-4: on a full disk, `disk-unvouched` blamed nodes that were not down

**Found by** the tester of the fixes to the core (a model).

**How it showed.** A server that was started on a full disk raised `disk-unvouched`, which said only to start the nodes that are down.

**Cause.** The doubt ends only once the disk's count has been written. The alarm is true, since those replicas don't count meanwhile, but its advice lacked this cause.

**Fix.** It now says first to make room on a full disk. The finder's script wants no such alarm at all, and so still fails.

**Test.** `FullDiskStartTest.nodesStartAndKeepersUseTheirSpareRoom`.

**Cost.** None.
