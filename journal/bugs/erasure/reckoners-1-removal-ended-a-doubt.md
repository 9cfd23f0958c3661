# reckoners-1: removing a silent node ended the wait for it, with no write-off

**Found by** a tester of recoveries (a model), from reading the code. The tester of the core (a model) showed it on real processes, and its fixer (a model) in the simulator.

**How it showed.** A node ran on an image with plaintext, cut off together with one keeper. After `node remove`, a person became `erased`, and the receipt named no write-off. So they did if that keeper was replaced and removed instead.

**Cause.** [cellars-4's fix](cellars-4-image-in-a-cut-off-zone.md) worked the doubt out afresh each time, from the present nodes and the present witnesses. Whoever had left was asked no more, and so seemed to have answered.

**Fix.** The controller records each doubt with its silent witnesses, whether or not an erasure waits (`UnheardNodes.Doubt`). Only the node's answer, or that of each of those witnesses, ends it. Removing a silent node records one at once, which the next review ends if every witness answers. A removed node's write-off stays, so every later receipt names it.

**Not taken.** Listing a copy at every removal of a dead node. That would have blocked erasures after an everyday repair, though every witness could say that it had met no image.

**Test.** `OldImageTest.removingTheSilentNodeIsNoWriteOff`, `norIsReplacingTheSilentKeeper` and `aRemovedNodeIsClearedByTheReturnOfTheWitness`.

**Cost.** After a zone is given up, `erased` needs a write-off for each of its log nodes, also once they are removed. While a witness is silent, the controller calls every log node every 2 s.
