# crates-1: a takeover forgot a policy that was attached while the keepers were away

**Found by** the tester of the operator's tools (a model).

**How it showed.** `migrate readers` and `writers` succeeded with the keepers frozen. The log nodes were lost, and the cluster that took over from a plaintext backup stored new events in the clear and served an erased person.

**Cause.** The ledger's note of a policy was written in the background, after the answer. The fix of [rows-4](rows-4-retention-not-noted.md) had covered only retention.

**Fix.** `readers`, an amendment and a classification as plaintext are answered only once they are noted. `writers` waits for the note before it begins, since a rerun of `migrate run` skips a step that has finished.

**Test.** `SinceTheBackupTest.aPolicyIsConfirmedOnlyOnceATakeoverWouldKeepIt`.

**Cost.** Each of those requests reads the ledger. Without the keepers they are not confirmed, even if the stream has no backup, which only the keepers can tell.
