# verifiers-2: people became `erased` just as a node started on an old image

**Found by** the checker of the promises (a model), in `testing/history/run 91301` at `49097bfe`, on a crowded machine. It was seen once.

**How it showed.** A log node and a keeper were put back to images from before the migration. Erasures that were asked for 1 s after that node began to listen were `erased` 2 s later. It then had 128 values of 11 erased people, and was clean within 9 s. It never logged that its folder was old.

**Cause,** from the logs. The image was of a disk that the node had since lost: an earlier fault had emptied it, and the history writes such disks off as deleted. No witness called it an old copy, presumably as they knew the node by its later disk.
Erasures did wait for the node while it was unheard. They went on once it was back, before it had listed what that disk holds.

**Why it is open.** No fix was tried. A node that answers from another disk than the recorded one should stay in doubt until it has listed its copies.

**Test.** None but that history, whose seed doesn't fix its timing.
