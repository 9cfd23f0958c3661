# crossings-3: the printed deletion named topics whose events were not here

**Found by** the fixer of imports and logins (a model), from a lead.

**How it showed.** It named a topic that a second stream still followed. A tester had seen it name one that was made again after promotion.

**Cause.** It listed every promoted import's topic, without asking the source.

**Fix.** `Leftovers` gives the reason to keep a topic: it was made again, has grown, feeds another import or can't be looked at. The command leaves it out and says why, and so does `import-finish`.

**Test.** `SourceDeletionTest.noTopicIsOfferedForDeletionWhileThatWouldLoseEvents`.

**Cost.** Two more questions to the source in the status of promoted imports.
