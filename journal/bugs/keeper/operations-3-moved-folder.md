# operations-3: a keeper whose folder was moved reported its share destroyed

**Found by** the reviewer of operations (a model).

**How it showed.** `local stop` through a link stopped nothing. The folder was then moved. An erasure finished with all the old shares intact, and after a restart the master key was locked.

**Cause.** `FolderDisk` made the missing data folder again, and took every file in it for absent. `LocalProcess.find` compared paths as text.

**Fix.** `FolderDisk` remembers its root's file key, never creates the root, and halts the node when the key is gone or differs. It checks before each use of a path, and again after any answer that rests on something being absent, and after each sync.
That covers every role. `local` commands compare files, not paths. A moved cluster's processes stop by themselves within a second.

`ShareFile` does not halt when its one file is removed from a folder that stays. After a restart it could not tell that from a damaged file, and the removed file is then a copy, which the manual forbids.

**Test.** `FolderDiskTest.aFolderThatIsMovedOrReplacedHaltsTheNodeAndIsNotMadeAgain`. **Cost.** One `stat` for each sync and each use of a path.
