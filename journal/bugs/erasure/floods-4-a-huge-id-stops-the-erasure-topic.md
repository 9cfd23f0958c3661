# floods-4: one accepted erasure of a huge id stops the erasure topic

**Found by** the tester of load and size (a model).

**How it shows.** After an id of 26 million digits that ends in `.0`, the next person became `erased` and was never announced. Restarts change nothing. `erasure-topic-stalled` says `TOO_LARGE`.

**Cause.** Such an id is announced in two forms, which take 52 MB. `Publisher.publish` cuts its batches by count, and offers the refused one for ever.

**The bug is still open.** Proposed: cut batches at 1 MiB, with at least one notice, and limit new ids to 4,096 bytes. An id that is stored must stay erasable. A notice with a null id would let a receipt confirm a purge that nobody made.

**Test.** `testing/bugs/erasure/floods-4.py` is expected to fail.
