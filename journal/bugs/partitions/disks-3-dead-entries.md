# disks-3: damage in a replica's oldest file could never be mended after a trim

**Found by** the tester of disks (a model).

**How it showed.** Readers waited for ever, and `damaged-log` blamed the peers.

**Cause.** The rewrite needed every entry, and the peers had deleted some. One unmendable file also held up all others.

**Fix.** As in [disks-8](../raft/disks-8-unpatrolled-files.md), needless entries are cut away. Damaged files are a set, and are tried in turn. A leader does not hand over while it can't mend.

**Test.** `PatrolTest.damageInEntriesThatNoReplicaCanGiveIsCutAwayOnceTheyAreNeedless`.

**Cost.** None.
