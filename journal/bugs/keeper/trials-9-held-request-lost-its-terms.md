# trials-9: a held request ran on the settings of its release

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** A held `erase --keep-until 2099-12-31` kept nothing, because `tax` had been set to 0 before the release.

**Cause.** A waiting request stored its date, and not which purposes were kept.

**Fix.** It stores the purposes' settings. One that was not kept then goes by the release's ([keepsakes-4](keepsakes-4-held-terms-missed-a-move.md)). Erasing a purpose that a waiting request keeps needs `--override-keep`.

**Test.** `KeptDatesTest.aHeldRequestKeepsWhatWasKeptThenAndWhatIsKeptAtItsRelease`, and `LedgerStateTest` for old logs and snapshots.

**Cost.** The ledger allows 200 bytes and the basis for each purpose of each waiting request. Its snapshot is then at version 5. Requests that 0.4.0 stored have no settings.
