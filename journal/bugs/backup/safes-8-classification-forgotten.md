# safes-8: a takeover forgot `--no-personal-data`

**Found by** the tester of backups, takeovers and recoveries (a model).

**How it showed.** A stream that was classified after the backup came back as `plaintext`, and held up every erasure.

**Cause.** Only the other direction was noted.

**Fix.** The stream still comes back `plaintext`, but the takeover names it and the way on. An operator may purge the personal events and then classify, and the backup brings them back.
We first took the later word unless the stream had been trimmed or given a shorter retention. That caused a false erasure, [stewards-1](stewards-1-purged-plaintext-comes-back.md), and was undone.
A later `plaintext` is taken from the keepers' copy of the metadata, which `stream classify` now waits for. That closes a gap between a restore and its fence.

**Test.** `SuccessionTest.aLaterWordOfNoPersonalDataDoesNotCoverTheBackupsEvents` and `theOppositeWordStandsEvenFromJustBeforeTheFence`.

**Cost.** Erasures wait until the operator classifies the stream again. Without the keepers, either classification takes effect but times out.
