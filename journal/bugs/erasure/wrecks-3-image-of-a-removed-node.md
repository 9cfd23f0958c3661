# wrecks-3: an image that starts after its node's removal holds up no erasure

**What users can meet.** If a node is started on an old image after its removal, and reaches no keeper or controller that the cluster can ask, people become `erased` with their plaintext on it. No server can see such an image, so receipts name it as written off. Destroy a removed node's images.

**Found by** the fixer of [reckoners-1](reckoners-1-removal-ended-a-doubt.md) (a model). **Open.**

**How it showed.** In the simulator, a node was drained and removed while all witnesses answered. Later it was started on an image with plaintext, cut off together with one keeper. A person became `erased`.

**Why no fix exists.** The cluster gets the same messages whether or not the image runs: none from the removed node, and none from that keeper. If the image reaches no witness at all, every witness even answers as usual. So to wait for it, the cluster would have to wait for every node that was ever removed, for good, or until an operator wrote it off. A write-off at each removal would change the receipts, but not what is on the disk.

**Weighed, and not tried.** For the case with a cut-off keeper alone, removed nodes could stay in doubt for good. Then one stopped keeper would hold up erasures in any cluster that has ever removed a node, which is what was undone for [cellars-4](cellars-4-image-in-a-cut-off-zone.md).

**What was done.** `node remove` now records that write-off, if the cluster has ever had plaintext, so no receipt claims more than is known. One row stands for all removed nodes, since every receipt repeats it. `OldImageTest.receiptsSayThatARemovedNodesImagesAreWrittenOff` shows it.

**What holds.** Once a witness that met the image answers, it is listed as a lost disk.

**Test.** `OldImageTest.anImageThatStartsAfterItsNodesRemovalHoldsErasuresUp`, which is expected to fail.
