# storage-2: a restart just after a restore hid the rollback

**Found by** the reviewer of storage (a model).

**How it showed.** Each restored node was stopped a second after it found its disk old. All three then elected a leader, and gave out offsets again.

**Cause.** The disk's new era was saved at once, but a replica became `behind` only once it was open.

**Fix.** A replica whose vote is of another era than its disk's opens as `behind`.

**Test.** `HiddenRunTest.aRestartJustAfterARollbackWasFoundDoesNotHideIt`.

**Cost.** None.
