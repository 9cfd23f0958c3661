# hunch-112: a fetched snapshot that could not be renamed stopped its node

**Found by** a reader of the code (a model). The simulator then showed it, with a disk that refuses the rename.

**How it showed.** A follower fetched a snapshot, and halted when the disk had no room for the file's new name. Each start would fetch it again.

**Cause.** Any failure to put the file in place was taken to leave the disk in an unknown state.

**Fix.** While the file still has its old name, nothing has changed. The replica deletes it, goes on with the log that it has, and fetches again. A failed sync still stops the node.

**Test.** `RefusedRenameTest`.

**Cost.** None.
