# pumps-1: exporting an event near the limit stopped small nodes

**Found by** the fixer of [bilges-3](bilges-3-exports-at-once.md) (a model), in one run after that fix.

**How it showed.** One `person export` over three events of 45 MB ran two nodes of 1,024 MB out of heap, one after the other. Events of 16 MB passed.

**Cause.** Both heap dumps show a node that searched and also relayed. It still held `PartitionSearch`'s three copies of the event and the find's text while it decoded its own answer. That takes the message, a buffer of twice the size, which Jackson keeps for reuse, and a `StringBuilder`.

**Fix.** The search lets go of its batches before it makes the text, and checks the encoding without a copy. A long text travels between nodes in pieces, once they all have release 0.5.0. The relay writes it straight to the caller, [as it does a chunk](stokers-1-a-backup-of-large-events.md). No wait is added.

**Tests.** `LongTextsTest` failed with the pieces turned off, and `BodiesTest.theServerIsNeverGivenMuchOfAnAnswerAtOnce` with the slices. No quick test weighs the search's own copies.
On real nodes the first case then passed, with a peak of 774 MB resident. So did three such exports at once.

**Cost.** A large answer is encoded twice, to count it and to send it.
