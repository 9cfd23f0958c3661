# strains-2: a node whose syncs stalled ran out of memory

**Found by** the tester of the core under stress (a model).

**How it showed.** One node's `fsync` calls waited, while 55 MB a second went to 300 partitions. It stopped after about 700 MB.

**Cause.** Each log kept up to 4 MiB of frames for the journal until its next sync, even once it knew that it would sync its own file. Nothing bounded the sum, or the journal's queue.

**Fix.** All logs of a disk share 32 MiB for patches, from the append until the journal has written them. A log that finds no room drops its frames, and syncs its own file. Nothing waits.

**Test.** `StalledSyncsTest`. On real nodes of 1,024 MB, 1,020 MB were appended through the stall.

**Cost.** More syncs, while over 32 MiB are waiting for the journal.
