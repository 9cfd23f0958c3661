# cellars-4: an image in a cut-off zone held up no erasure

**Found by** the tester of backups and upgrades (a model).

**How it showed.** After a retirement, a log node and one keeper were cut off together, and the node started on an image from before the migration. That keeper told it that it was old. A person then became `erased` with 48 of her values on it.

**Cause.** The controller asked the witnesses about images, and was content with half of the keepers.

**What we tried first.** We had it wait for every keeper. This case then passed, but one stopped keeper held up every erasure, with no way on. We undid that, since the manual promised that erasures finish without a zone.

**Why no fix keeps both promises.** The other zones get the same messages in both cases, namely none. So whatever they do in one, they do in the other.
Nor can the node delete its plaintext on one keeper's word. It can't tell this from the case in which every node was put back, where its files may be the last.

**Fix.** A right answer comes before a prompt one. When a witness is silent, the controller asks each log node itself. One that is silent too is listed as an `unheard-node` copy, until it or every witness answers, or an operator writes it off (`UnheardNodes`).
A node is not its own witness, so no single silent process holds anything up. Nor does any in a cluster that has never had plaintext or deleted a stream.

**Test.** `OldImageTest.anImageThatReachesOnlyACutOffKeeperHoldsErasuresUp`. `aZoneThatIsOnlyCutOffDoesNot` demanded the opposite answer to the same messages, so it was replaced. Its successor demands `erased` after a write-off, and `aLogNodeOrAKeeperAloneDoesNot` demands it with none.

**Cost.** Two promises give way: that work goes on with no command after a minority fails, and that an accepted erasure finishes whatever crashes. While a zone is lost, keys are still destroyed, but `erased` waits for a write-off of each of its log nodes. While only a witness is silent, each rise of `erased` takes a call to every log node.
An image whose node has reached no witness stays unknown. One that starts after its node's removal was dealt with later ([wrecks-3](wrecks-3-image-of-a-removed-node.md)).
