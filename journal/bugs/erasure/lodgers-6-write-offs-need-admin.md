# lodgers-6: the manual gives write-offs to the `erase` grant, and the cluster demands `admin`

**Found by** the tester of the privacy desk (a model).

**How it shows.** An officer with `erase` is told that she lacks the admin grant.

**Cause.** `CopyHandler.WRITE_OFF` has `Grant.ADMIN`, against docs/threat-model.md and docs/access.md.

**Fix.** The manual is corrected. The grant stays, since a write-off can cause a false `erased`.

**Test.** None, since only the manual changed.
