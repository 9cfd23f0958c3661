# registry-18: after a takeover from a backup two policies old, every backup counted as plaintext

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** Every new backup held erasures up until it was revoked.

**Cause.** The restored stream had the newest policy as generation 1, and the ledger had it as generation 2.

**Fix.** It came with that of tools-4: a drill numbers its generations as the ledger's note does.

**Test.** `BackupTest.aDrillFollowsASecondPolicyAndCanTakeOver`.

**Cost.** None.
