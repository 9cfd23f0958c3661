# stewards-1: a takeover brought purged plaintext back as `no-personal-data`

**Found by** the tester of the fixes to takeovers (a model).

**How it showed.** After a backup, a stream's personal values were compacted away or expired, and it was truthfully classified `--no-personal-data`. After a takeover the person became `erased`, and a consumer still got her name. No release had this.

**Cause.** The first fix of [safes-8](safes-8-classification-forgotten.md) took the later word unless it saw a trim or a shorter retention. Compaction, and a retention that was put back, leave no such sign.

**Fix.** A takeover never loosens a classification. It names each stream that is `plaintext` again, and the way on.

**Test.** `SuccessionTest.aLaterWordOfNoPersonalDataDoesNotCoverTheBackupsEvents`.

**Cost.** Erasures wait until the operator has checked such a stream and classified it again.
