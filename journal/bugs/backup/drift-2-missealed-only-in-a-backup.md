# drift-2: wrongly sealed events that only an earlier release's backup had held no erasure up

**Found by** the fixer of renamed ids (a model).

**How it showed.** In the simulator, such an event was backed up, and then trimmed or deleted with its stream. After the switch its person was `erased`, though the backup still had the values.

**Cause.** 0.4.0 had noted the backup as sound by its own rules, and the search at the switch looked only at streams.

**Fix.** A note now says whether it is by the rules of 0.5.0. From the switch, a backup without one is listed until `backup verify` has searched it, or it is revoked. It needs neither if its stream's policy could not be misread, or the stream's own search covers it.

**Test.** `EarlierBackupsTest.whatOnlyABackupOf040StillHasHoldsErasuresUntilItIsRevoked`.

**Cost.** After the upgrade, erasures may wait for `backup verify`, and the next backup of such a stream is a full one.
