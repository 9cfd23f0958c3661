# hunch-40: a restore brought trimmed events back

**Found by** the tester of backups and recoveries (a model), by reading. A test then showed it.

**How it showed.** Two events were trimmed between two backups that share a chunk, and one of their people was then put under a legal hold. A takeover from the second backup served both.

**Cause.** A restore loaded the whole chunk and trimmed afterwards, and took the hold's refusal of that for success.

**Fix.** The leader cuts the chunk at the backup's first offset before it loads it, so those events never reach the new disks.

**Test.** `IncrementalTest.trimmedEventsOfASharedChunkStayDeletedThoughOneOfTheirPeopleIsNowHeld`.

**Cost.** One batch of each such partition is encoded again.
