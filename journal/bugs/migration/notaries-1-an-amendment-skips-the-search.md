# notaries-1: an amendment went round the search for losses

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it showed.** A held person who had withdrawn marketing had a quarantined event. An amendment added its entity with that purpose, and her values read as null. `migrate run --again` then destroyed them. A migration straight to that policy was refused.

**Cause.** Only an amendment during a migration was searched, though any may give quarantined events new owners. `--again` compared the policy with itself.

**Fix.** An amendment that changes what readers get is searched, by the rule of notaries-3. An earlier release's amendment may hide values already. So a migration after an amendment, or to the same policy, also reads what is stored, unmasked, for a held person's values that would get a key which has gone. Migrating to a policy without that purpose serves them again.

**Weighed.** Judging everyone's hidden values would refuse `--again` for ordinary withdrawals that came after the amendment, which are meant to take them.

**Test.** `LossCheckTest`.

**Cost.** Such an amendment reads the stream first, and such a migration may read it twice. A purpose that was withdrawn between the amendment and a hold refuses `--again` too, until the release.
