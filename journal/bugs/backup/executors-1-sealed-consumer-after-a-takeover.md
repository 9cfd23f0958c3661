# executors-1: after a takeover, a `sealed` consumer can still get values in the clear (open)

**Found by** the tester of the fixes to takeovers and backups (a model).

**How it shows.** It got the fields that a second migration had sealed since the backup, and all of a stream that had been migrated and then deleted.

**Cause.** legatees-2's fix marks no consumer of a stream that is restored sealed, and a deleted stream keeps the backup's declarations.

**Fix.** None has been tried.

**Test.** `testing/bugs/backup/executors-1.py`.
