# defaults-3: a draft let one person's erasure destroy another's values

**Found by** a reviewer of the design (a model), by reading.

**How it showed.** Every draft had `unattributed: quarantine-history`. Under it a damaged event is sealed under everyone whom it names, and goes with the first of them to be erased. Nobody had chosen that.

**Cause.** The drafter never saw what its rules would do, so it wrote the setting that always gets through a migration.

**Options.** The first survey could count values that aren't JSON. That would miss repeated members, broken JSON in a key or string, and the limits, and would be a second definition of damage. So the draft is run through the sealer's own plan instead.

**Fix.** `Drafter` checks its draft on the same events. With no findings it writes `refuse`. Otherwise it writes `quarantine-history`, and a guess with the count and an offset.
Events that merely name nobody get a guess too. They lose nothing, but they hold erasures up, and the setting would also cover damage that a sample had missed.

**Tests.** `IdEvidenceTest.aDraftQuarantinesOnlyWhatHistoryHasAndSaysSo`. `UntidyHistoryTest` now demands the guess.

**Cost.** `policy suggest` reads history twice.
