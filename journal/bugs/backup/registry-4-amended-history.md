# registry-4: a later backup shared chunks that no longer matched the log

**Found by** the reviewer of the registry (a model).

**How it showed.** A backup early in a migration sealed history under the policy of that moment. Later backups shared those chunks after an amendment, and lost what it had attributed.

**Cause, fix and cost** are those of [registry-3](registry-3-shared-chunks.md).

**Test.** `IncrementalTest.historyThatAnAmendmentAttributedIsSealedAgain`.
