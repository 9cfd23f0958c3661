# joiners-1: a damaged entry that no other replica has can stop a group

**What users can meet.** If the only copy of an uncommitted entry is damaged, and the other replicas are `unproven`, as after a power cut, their group keeps electing the damaged replica and commits nothing. It raises `damaged-log`. [Vouch for the others' disks](../../../docs/recovery.md#vouching-for-disks).

**Found** by `raft` seed 448 at commit 1a0419a69, and traced by the tester of the faster paths (a model). Later changes of timing moved that seed, and seeds 0 to 899 now pass. The bug is older than the direct journal, and is **still open**.

**How it showed.** A bit was flipped in node 1's entry 14, which no follower had, and then all power was cut. Nodes 2 and 3 came back `unproven`, with 13 entries. Node 1 was elected about 50 times in a minute, and committed nothing. Nothing was lost.

**Cause.** A start does not read an indexed file whole, so node 1 stays `sound`. As leader it can't read the entry, and resigns. Sound followers would then elect one of themselves. Unproven ones need every vote, and node 1 gives none to a shorter log.
One damaged file and a power cut are within the promises, so the simulator's check stays as it is.

**Why it is not fixed.** Node 1 could fall `behind` and drop its log from that entry, as it does when a start finds the damage. But the entry may have been committed with a follower that has forgotten it, and a read can fail for a moment only. Dropping entries while running needs a review, and thousands of seeds.

**Until then,** `node vouch` makes the followers sound, and they elect one of themselves.

**Test.** `DamagedOnlyCopyTest` has the expected failure, the same case with no damage, and the remedy.
