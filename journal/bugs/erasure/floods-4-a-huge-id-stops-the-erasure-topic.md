# floods-4: one accepted erasure of a huge id stops the erasure topic

**Found by** the tester of load and size (a model).

**How it shows.** After an id of 26 million digits that ends in `.0`, the next person became `erased` and was never announced. Restarts change nothing. `erasure-topic-stalled` says `TOO_LARGE`.

**Cause.** Such an id is announced in two forms, which take 52 MB. `Publisher.publish` cuts its batches by count, and offers the refused one for ever.

**Fix.** A batch ends with the notice that takes it past 1 MiB. That also frees a topic that is stuck. The limit on new ids belongs to latches-1, which is open, and without it one id whose notice alone has over 48 MiB would still stop the topic.

**Not taken.** A notice with a null id, which would let a receipt confirm a purge that nobody made.

**Test.** `ErasureTopicTest.longIdsAreAnnouncedInSeveralBatchesSoThatNoneIsTooLarge`.

**Cost.** None.
