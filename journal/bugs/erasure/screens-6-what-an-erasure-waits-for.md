# screens-6, screens-7: what an erasure waits for was wrong, or buried

**Found by** the tester of the console (a model).

**How it showed.** Behind slow backfills, an erasure waited 8 minutes under a green banner, "scrubbed from `migrate writers` on", though that step was done (screens-6).
With 23 streams in its way, a request had 46 unsorted lines of disk ids, and its reference and state were out of view (screens-7).

**Cause.** The registry words the reasons, and lies below migrations, so it could not see a migration's stage. The scrub gave way to a backfill silently. The list had a line for each stream, in the order of their ids, and cells were centred on it.

**Options.** A reason that only points to `shredlog alarms` needs no new table, but `erase` would have stopped naming the next step.
The first fix raised an alarm once a scrub had given way for 10 s. `RetirementTest.tenHealthyMinutesRaiseNoAlarm` failed, and rightly: the wait is by design and needs no operator.

**Fix.** Each step of a migration keeps a row in `scrub-turns`, from which `DiskWait` names the cause. The banner names the streams that `copy/backfills` gives.
`erasure/search` gives one line for each cause, with its streams in order. A migration that was under way before 0.4.0 has the old wording and banner until its next step, pause or change of rate.

**Tests.** `ConsoleAnswersTest.anErasureSaysThatItWaitsForABackfillAndAPauseFreesIt` and `streamsThatBlockARequestForOneCauseShareALine`; the migration's `ErasureTest.anErasureThatWaitsForABackfillSaysSoUntilThatIsPaused`.

**Cost.** One small row for each migration. While a stream migrates, each refresh asks the keepers for their progress once more.
