# floods-5: metadata within its budget runs controllers of the default size out of memory

**Found by** the tester of load and size (a model).

**How it shows.** With 3,500 consumers declared on each of 100 streams, which is 114 MiB of the manual's 160, all three controllers of 1,024 MB stopped. Two stopped again when started. Controllers of 2,048 MB reached 153 MiB.

**Cause.** Each node takes `MetadataBudget` from its own memory, and declarations heed no budget.

**The bug is still open.** Proposed: one budget, from the node with the least memory. The controller refuses new consumers, streams and schemas beyond it, and never removals, erasures or recoveries.

**Test.** `testing/bugs/cluster/floods-5.py` is expected to fail. It takes about 10 GB of memory.
