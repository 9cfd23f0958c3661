# registry-21: a later backup shared chunks that no longer matched the log

**Found by** the reviewer of the registry (a model).

**How it showed.** A held person's event kept the start offset down, so a later backup shared chunks with events that retention had deleted.

**Cause, fix and cost** are those of [registry-3](registry-3-shared-chunks.md).

**Test.** `IncrementalTest.eventsThatRetentionDeletedAroundAHoldStayDeleted`.
