# cousins-9 and nieces-9: an export across a change of policy mixed two people's values

**Found by** two testers (models): of returning customers, and of earlier leads.

**How it showed.** A policy had omitted the courier, and was mended while an export was stopped, or while it ran. The buyer's file had the courier's phone number, and the courier's lacked half of his events.

**Cause.** Only a search for links had the policy in its marks, and marks were compared only when a pass resumed.

**Fix.** Every mark has the policy, and the recheck at the end of a pass gives the marks again. A folder keeps them between passes. On any change it deletes its files and starts again, as does an unfinished folder of 0.6.0. A leader also refuses to read until it has attached the policy that the marks stand for.

**Tests.** `ListExportTest.aPolicyThatFindsHerInAnothersEnvelopeIsHeeded`, and three in `ExportFolderTest`.

**Cost.** An export also starts again if a stream is deleted or gains partitions meanwhile. A node of 0.6.0 gives no marks at the end, so the fix needs the upgrade to be over. Finished exports of 0.6.0 can't be checked.
