# A removed node's id could be given out again

**Found by** a tester (a model), by reading, as a lead.

**How it showed.** The controller took a new node under a removed one's id, which `node add` offers from a second copy of the cluster's folder. The removed node's certificate and disk would then fit.

**Cause.** Only the folder remembered ids.

**Fix.** A removed node leaves its row in `node-releases`, with no disk, and the controller refuses its id. The command then tries the next. Of those that earlier releases removed, only groups' founders are known. The command also takes up an add that was cut short before it wrote the node's files, which it used to refuse.

**Test.** `PlacesTest.aRemovedNodesIdIsNotGivenOutAgain`.

**Cost.** One small row for each removed node.
