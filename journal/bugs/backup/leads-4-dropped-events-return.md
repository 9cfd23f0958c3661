# leads-4: a later backup shared chunks that no longer matched the log

**Found by** a reviewer of the design (a model).

**How it showed.** After `partition recover`, a later backup shared chunks with events that the recovery had dropped.

**Cause, fix and cost** are those of [registry-3](registry-3-shared-chunks.md).

**Test.** `IncrementalTest.eventsThatARecoveryDroppedStayDropped`.
