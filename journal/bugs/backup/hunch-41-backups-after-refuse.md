# hunch-41: after an amendment to `unattributed: refuse`, every backup failed

**Found by** the tester of backups and recoveries (a model), by reading. A test then showed it.

**How it showed.** A stream had a quarantined event. An amendment listed a new type and refused what can't be attributed. From then on `backup create` failed, and said to amend the policy.

**Cause.** After such an amendment a backup seals stored events afresh, and it judged them as if they were new.

**Fix.** Events that the generation has already stored are kept, as a quarantining policy would keep them. Copying them as stored was rejected, since a restore would then miss whom the amendment names in them.

**Test.** `AmendedBackupsTest.whatWasQuarantinedIsStillBackedUpOnceThePolicyRefusesItsLike`.

**Cost.** If an amendment leaves a stored value with no owner, the backup puts it under the stream's quarantine key, which erasures wait for.
