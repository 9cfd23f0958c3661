# wrecks-3: an image that started after its node's removal held up no erasure

**Found by** the fixer of [reckoners-1](reckoners-1-removal-ended-a-doubt.md) (a model).

**How it showed.** In the simulator, a node was drained and removed while all witnesses answered. Later it was started on an image with plaintext, cut off together with one keeper. A person became `erased`.

**Cause.** When a witness was silent, the controller asked the present log nodes whether they ran on an image. Removed ones were forgotten.

**First we gave up.** The cluster gets the same messages whether or not the image runs, so it must wait in both cases. That seemed to repeat what was undone for [cellars-4](cellars-4-image-in-a-cut-off-zone.md), where one stopped keeper held up every erasure with no way on. `node remove` only recorded a write-off for receipts to name.

**Fix.** It does wait, with a way on. The removed nodes count as one log node that never answers, `unheard-node-removed`. Erasures wait for it while a witness is silent, and one write-off lasts until the next removal. It goes by that recorded write-off, so it covers the nodes that 0.6.0 removed too. A doubt for each node would not have, and would need a hundred write-offs after a cluster had shrunk.

**Tests.** `OldImageTest.anImageThatStartsAfterItsNodesRemovalHoldsErasuresUp` and `oneWriteOffOfTheRemovedNodesLastsUntilTheNextRemoval`. `removingTheSilentNodeIsNoWriteOff` now needs this write-off as well as the node's own.

**Cost.** In a cluster that has had plaintext and removed a log node, one silent keeper or controller holds `erased` up until it returns with its disk, or until that write-off. Keys are still destroyed.

**What no server can see** is an image that reaches no witness at all, of any node. Receipts still name removed nodes' images as written off.
