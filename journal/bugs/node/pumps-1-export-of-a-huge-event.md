# pumps-1: exporting an event near the limit stops small nodes (open)

**Found by** the fixer of [bilges-3](bilges-3-exports-at-once.md) (a model), in one run after that fix.

**How it shows.** One `person export` over three events of 45 MB ran two nodes of 1,024 MB out of heap, one after the other. Events of 16 MB pass.

**Cause.** Both heap dumps show a node that searched and also relayed. It still held `PartitionSearch`'s three copies of the event and the find's text while it decoded its own answer. That takes the message, a buffer of twice the size, which Jackson keeps for reuse, and a `StringBuilder`.

**Fix.** None has been tried, for lack of time. The search could release its batches before it answers, and the text could travel as bytes and be written straight to the caller.

**Test.** `testing/bugs/node/pumps-1.py`.
