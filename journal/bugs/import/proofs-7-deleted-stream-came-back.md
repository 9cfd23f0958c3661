# proofs-7: a repeat brought a deleted stream back, in plaintext

**Found by** the tester of leads on takeovers and imports (a model).

**How it showed.** A sealed stream was deleted, and the import command was run again to watch it. Readers then got an erased person's values.

**Cause.** The command made every matching topic without a stream due.

**Fix.** A topic that has had a stream gets another only if `--match` has its name alone. A list of names won't do, since that may be the first command repeated.

**Test.** `RepeatedImportTest.aDeletedStreamComesBackOnlyByItsName`.
