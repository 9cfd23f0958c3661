# tools-4: after a second policy, a drill could never serve or take over again

**Found by** the tester of the operator's tools (a model).

**How it showed.** A drill had been masked by the stream's first policy. The stream was migrated again, and `backup restore` on the drill ended with "This policy is not an amendment".

**Cause.** `RestoreJob` sent every policy after the first as an amendment.

**Fix.** `restore/mask` replaces a drill's policy outright, past the checks of amendments and successions, which the original cluster has made. That is sound because a drill seals nothing, and `migrate writers` is now refused in one.
A drill that passes over several generations also numbers its own as the ledger does. Otherwise every backup after its takeover counted as plaintext.

**Test.** `BackupTest.aDrillFollowsASecondPolicyAndCanTakeOver`.

**Cost.** One new operation, so the new command masks only a drill that runs 0.3.0.
