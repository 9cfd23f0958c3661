# feeds-2: after a takeover, a filtered kafkajs consumer skipped events that the backup had

**Found by** the tester of clients and feeds (a model).

**How it showed.** Its commit was below the log's start, though only events that it doesn't want had been deleted. The new cluster called that out of range, and it reset to the end.

**Cause.** What a partition knows of its deleted offsets was only in its snapshot, which a backup lacks.

**Fix.** The manifest has it for each partition (`Deletions`), and the restore puts it in the log after the events. That covers the first offset of a stream that was made again, too.

**Test.** `SinceTheBackupTest.aFilteredConsumerResumesPastDeletedEventsThatItDidNotWantAfterATakeover`.

**Cost.** One more field in the manifest, and one more call of a restore.
