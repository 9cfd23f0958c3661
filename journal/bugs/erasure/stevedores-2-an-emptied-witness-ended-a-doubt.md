# stevedores-2: a witness on an empty folder ended the wait for an unheard node

**Found by** the tester of the fixes to removals (a model), on real processes.

**How it showed.** A node ran on an image with plaintext, cut off together with one keeper, and an erasure waited for it. The keeper lost its disk, and was started on an empty folder within the cluster's reach. Within 5 s the person was `erased`, with no write-off, while the node still had 30 of her values.

**Cause.** [reckoners-1's fix](reckoners-1-removal-ended-a-doubt.md) named a doubt's witnesses by node alone, and took any answer from that node as the witness's word. But what a witness has met is on its disk.

**Fix.** A doubt keeps the disk that each witness was on when it fell silent, and asks that disk (`Rollback.ASK_DISK`). A witness on any other refuses, and so stays silent. The node's own answer still ends the doubt, and a write-off ends the wait.

**Not taken.** Comparing with the witness's row when it answers. A witness answers before it has enrolled its new disk.

**Not covered.** A witness that is put back from an image of its own disk keeps that disk's id, and may have forgotten too. This is from reading, and was not tried.

**Test.** `OldImageTest.norIsStartingTheSilentKeeperOnAnEmptyDisk`.

**Cost.** If such a witness loses its disk, `erased` waits for the node's return or a write-off. One new call, and a disk in each row of `unheard-nodes`, both used only from release 0.5.0.
