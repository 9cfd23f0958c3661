# lodgers-6: the manual gives write-offs to the `erase` grant, and the cluster demands `admin`

**Found by** the tester of the privacy desk (a model).

**How it shows.** An officer with `erase` is told that she lacks the admin grant.

**Cause.** `CopyHandler.WRITE_OFF` has `Grant.ADMIN`, against docs/threat-model.md and docs/access.md.

**The bug is still open.** Proposed: correct the manual, since a write-off can cause a false `erased`.

**Test.** `testing/bugs/erasure/lodgers-6.py` is expected to fail.
