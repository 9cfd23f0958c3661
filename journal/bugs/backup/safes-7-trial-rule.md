# safes-7: a rule that was tried on a drill overrode the real one

**Found by** the tester of backups, takeovers and recoveries (a model).

**How it showed.** `cdc.public.*` was given no personal data on a drill, while the real cluster sealed `cdc.*`. After the takeover a new stream was plaintext, and readers got an `erased` person's name.

**Cause.** The old cluster's lasting rows were laid over the drill's, which stayed.

**Fix.** They replace the drill's, in every lasting table but that of revoked certificates, and the command lists what went. The report proposed to refuse rules on a drill, which covers one table of six.

**Test.** `SuccessionTest.rowsThatWereTriedOnTheDrillGoAndAreNamedButItsRevocationsStay`.

**Cost.** Nothing marks a drill's rows after an earlier takeover, so operators must review those.
