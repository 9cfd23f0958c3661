# leads-7: one erasure stopped `sealed` readers in a second migration

**Found by** a reviewer of the design, and a tester who then showed it (both models).

**How it showed.** An event with a repeated id header could not be sealed by the newer policy once one of its people was erased. Its whole page was refused, silently and for ever.

**Cause.** `Resealing` required that the masked event be no finding.

**Fix.** `SealPlan.sealMasked` seals it without what is unattributed, which masking has blanked already.

**Test.** `SecondMigrationTest.anEventThatTheNewPolicyCannotAttributeHoldsNoSealedReaderUp`.
