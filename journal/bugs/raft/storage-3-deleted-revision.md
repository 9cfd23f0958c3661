# storage-3: deleting one empty file dropped acknowledged events

**Found by** the reviewer of storage (a model).

**How it showed.** A log's `revision-1` was deleted. After a crash the replica was `sound` without its last ten events.

**Cause.** The replay took patches of any other revision for void.

**Fix.** A patch of a revision above the folder's casts doubt on the log. Doubt no longer skips a folder with no revision. Revisions rise from the one in memory, and `synced` is raised after each opening.

**Test.** `JournalTest.aLogWhosePatchesAreOutOfReachIsInDoubt` and `whatAReplayPutBackIsMissedWhenTheFileIsCutShort`.

**Cost.** None.
