# lead-13: a second restore said that a drill held plaintext, and erasures waited for it, when neither was so

**Found by** a tester of takeovers (a model), and traced by a reviewer of the known issues (a model), by reading.

**How it showed.** `backup restore`, run again on a drill, told the operator to write it off. The owning cluster listed no such copy.

**Cause.** The command printed the backup's plaintext streams as the drill's own metadata judges them. The first restore changes that metadata, as when it classifies a stream after its namesake. The owner goes by the ledger.

**Fix.** The restore's last step answers with the streams for which the ledger lists the drill, and the command prints those. That includes a stream that an earlier run loaded and this one skipped.

**Test.** `RemadeStreamsTest.aSecondRestoreCallsADrillPlaintextOnlyIfItsOwnerListsIt`.

**Cost.** None.
