# verifiers-2: people became `erased` just as a node started on an old image

**Found by** the checker of the promises (a model), in `testing/history/run 91301` at `49097bfe`, on a crowded machine. It was seen once.

**How it showed.** A log node and a keeper were put back to images from before the migration. Erasures that were asked for 1 s after that node began to listen were `erased` 2 s later. It then had 128 values of 11 erased people, and was clean within 9 s. It never logged that its folder was old.

**Cause.** Unknown. If no witness had answered the node by then, this is the limit that [checks-3](checks-3-erased-beside-an-old-image.md) states, and the check is stricter than its own rule. Otherwise it is a gap in that fix.

**Test.** None but that history, whose seed doesn't fix its timing.
