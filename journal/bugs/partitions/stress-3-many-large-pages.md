# stress-3: one consumer of many large events stopped every node

**Found by** the reviewer of limits (a model).

**How it showed.** With one 15 MB event in each of 480 partitions, all three nodes ran out of memory.

**Cause.** A fetch started a page for every partition, and held all that were made until the last had come, even after it had been answered.

**Fix.** `AwaitedPages` ends the wait at the first large page, and the pages still to come keep nothing of the fetch alive. Large pages were already made one at a time.

**Test.** `AwaitedPagesTest`.

**Cost.** A large page that no fetch is waiting for can be evicted, and made again.
