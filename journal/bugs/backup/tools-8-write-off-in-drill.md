# tools-8: a write-off with a drill's profile was in no receipt

**Found by** the tester of the operator's tools (a model).

**How it showed.** `copy write-off` was run with the drill's own profile. It freed the real cluster's erasures, and their receipts named no write-off.

**Cause.** The write-off was recorded in whichever cluster ran it, and then deleted the ledger's note.

**Fix.** Only the keepers' owner may write off. A drill's write-off is also kept in the ledger, and a takeover inherits it. Other copies that were written off since the newest backup are listed again by a takeover, which is safe.

**Test.** `DrillTest.onlyTheOwnerWritesADrillOffAndATakeoverRemembers`.

**Cost.** One note for each drill that is written off.

The refusal is the drill's own, so a drill that still runs an earlier release does not make it.
