# frames-4: a skip that was soon undone never reached the audit trail

**Found by** the tester of the fixes to groups and imports (a model).

**How it showed.** A tool that had moved a group 16 times skipped it to 900, and within the pause moved it back to 10. The trail had no sign of 900.

**Cause.** In the fix of [clocks-6](clocks-6-skip-not-recorded.md), a commit with a record of its own cancelled the shared record that was waiting.

**Fix.** The shared record is made first.

**Tests.** `CommitRunTest.aSkipIsRecordedBeforeTheMoveThatUndoesIt`, and `GroupAuditTest.aToolsChangesAreAllRecordedAndAConsumersProgressOnce`. That one forbade any record of where its consumer stood before it went back, which is this bug. It now requires one, for all three commits.

**Cost.** One more record when a consumer that picks its own partitions goes back.
