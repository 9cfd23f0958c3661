# safes-8: a takeover forgot `--no-personal-data`

**Found by** the tester of backups, takeovers and recoveries (a model).

**How it showed.** A stream that was classified after the backup came back as `plaintext`, and held up every erasure.

**Cause.** Only the other direction was noted.

**Fix.** A takeover takes the last classification from the keepers' copy of the metadata, which `stream classify` now waits for. That also closes a gap in the other direction, between a restore and its fence.
Taking it always would be unsafe: an operator may trim the personal events away and then classify, and the backup brings them back. So a stream that has been trimmed, or given a shorter retention, stays `plaintext`.

**Test.** `SuccessionTest.aLaterWordOfNoPersonalDataStandsUnlessTheBackupHasTrimmedEvents` and `soDoesTheOppositeWordFromJustBeforeTheFence`.

**Cost.** Without the keepers, either classification takes effect but times out. Events that compaction removed before the classification leave no sign, so they come back under it.
