# stress-2: a backup with 300,000 committed offsets could never be restored

**Found by** the reviewer of limits (a model).

**How it showed.** The backup verified, and the restore ended with "The node stopped answering".

**Cause.** All offsets went in one request, which passed the API's 32 MiB. A later backup would have failed too, since it sent its forerunner's offsets back. A shard listed its offsets in one message of at most 128 MiB.

**Fix.** A restore sets offsets in pages of 4 MiB, and a shard lists them in pages of 32. A backup sends back only its forerunner's streams. The requests that begin a backup or a restore, which carry streams and consumers, may be 128 MiB.

**Test.** `BackupTest.offsetsAreRestoredInRequestsOfBoundedSizeAndNeverSentBackForALaterBackup`.

**Cost.** One new call between nodes, used after the switch to 0.3.0.
