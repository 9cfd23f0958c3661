# migration-1: after an amendment an erased person stayed readable, and a living one was lost

**Found by** the reviewers of migration, of sealing (sealing-1) and of the registry (registry-9), all models.

**How it showed.** A courier's undeclared phone had been sealed as the buyer's drift, and an amendment gave it to the courier. The courier's erasure left it readable, the buyer's destroyed it, and the audit agreed.

**Cause.** An amendment could give anything undeclared to anybody, and nothing was sealed again.

**Fix.** `Amendment.effect` says whether sealed events may change owner or type.

- In a migration, every range is discarded, and the rate and pause stay. If consumers have moved, a rollback must come first.
- On a sealed stream a change of owner is refused, and the second migration that the refusal names is tested to its end.
- Live events can't be sealed again. Each partition notes where it attached each version, and reads of earlier events are masked by the newest.
- Those events are listed as a copy. Listing it until the next migration would have held every erasure after any amendment that adds a person, so `MisplacedSearch` looks at the events, and the copy goes if none is affected. The same search finds what earlier releases' amendments left.

**Test.** `AmendmentTest`: `historyIsSealedAgainWhenItsFieldsGoToAnotherPerson`, `liveEventsFromBeforeItAreMaskedAndHoldErasuresUntilAnotherMigration`, `liveEventsThatItDoesNotTouchHoldNothingUp` and `aSealedStreamIsMigratedInstead`.

**Cost.** Such an amendment repeats the backfill, and needs 0.3.0 on every node once `writers` has begun. Reads of the events concerned are decrypted and scanned, for `sealed` readers too. Where an earlier release attached the amendment, that is the whole log until the next migration. There is a new table, a new call, and an optional member in a partition's state.

A live event's drift still goes with the person whose key sealed it, if they are erased before the second migration. `policy apply` says so.
