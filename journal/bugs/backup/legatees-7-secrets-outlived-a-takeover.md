# legatees-7: lost logins stayed openable after a takeover

**Found by** the fixer of takeovers (a model), in the simulator, from a lead.

**How it showed.** Secrets of imports' and a registry's logins, and of assigned events that the last metadata didn't name, were still in the ledger after a takeover.

**Cause.** A secret is destroyed through the row that names it, and those rows were lost.

**Fix.** A takeover destroys every such secret that no row of its own will name (`OrphanedSecrets`). A cluster that took over earlier does so by itself, once two looks two minutes apart agree.

**Test.** `SuccessionTest.secretsThatOnlyLostMetadataNamedAreDestroyed` and the next. `SavedImportsTest` checks that an inherited login stays.

**Cost.** None.
