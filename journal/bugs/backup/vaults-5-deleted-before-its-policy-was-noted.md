# vaults-5: a stream that was deleted just as the keepers returned left its outdated backup unlisted

**Found by** the tester of the operator's tools (a model), on real processes, in one of two tries.

**How it showed.** A policy made a field personal while the keepers were away, and the stream was deleted as they came back. Its backup had that field in the clear, and held no erasure.

**Cause.** The note that tells of a newer policy was written in the background, from the stream's row. The deletion was quicker.

**Fix.** A deletion first has the ledger note the policies, and is refused if the stream's policy or classification changes before its commit.

**Test.** `AmendedBackupsTest.aStreamIsNotDeletedUntilTheLedgerKnowsThatItsBackupIsOutdated`.

**Cost.** Deleting a stream that may hold personal data reads the list of backups too. It needed the keepers already.
