# bilges-1: one producer of events near the limit stops small nodes (open)

**Found by** the tester of the bounds on memory (a model).

**How it shows.** 45 MB events in lz4, sent to a sealed stream, run nodes of 1,024 MB out of heap. Nodes of 2,048 MB bore them.

**Cause.** Probably that an empty room for sealing admits any size, and sealing's copies outweigh what is counted. No heap was examined.

**Fix.** None has been tried.

**Test.** `testing/bugs/partitions/bilges-1.py`.
