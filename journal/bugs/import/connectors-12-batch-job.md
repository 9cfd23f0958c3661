# connectors-12: a batch job resumed at an old position after promotion

**Found by** the tester of connectors and imports (a model).

**How it showed.** The import's rights were withdrawn, and the job ran once more on the source. Here it handled 400 events again.

**Cause.** Only groups with members at promotion waited while the source could not be asked.

**Fix.** So does every group that was short of the end. One that was at the end can't move, since later positions are clamped.

**Test.** `ImportFaultsTest.afterPromotionOnlyAGroupThatHadNotFinishedAtTheSourceWaitsForIt`. Its earlier form expected a stopped group at 70 of 100 to go on unasked, which is this bug. It now has one group at the end, which goes on, and one at 70, which waits. The tester's script passes once its user has the two rights that [connectors-3](connectors-3-hidden-groups.md) added.

**Cost.** Such a group waits between the topic's deletion and its write-off, unless it is accepted.
