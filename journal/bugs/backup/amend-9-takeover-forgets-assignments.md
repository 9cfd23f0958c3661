# amend-9: a takeover forgot assignments

**Found by** the tester of the fixes for migrations (a model).

**How it showed.** After a takeover, the next migration gave an assigned event to only some of its people, and an erased one was served.

The cause, the fix and the test are those of backups' assignments in [known-10](../partitions/known-10-retention-of-unknown-people.md). Its script now passes.
