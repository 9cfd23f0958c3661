# runbook-15: a second migration kept the key of an erased person's damaged event

**Found by** the tester of the migration runbook (a model).

**How it showed.** The whole value had gone with its buyer. A later policy made the key personal, and it was served and quarantined as nobody's.

**Cause.** `Walk.value` offered no erased id when the whole value was gone.

**Fix.** If `value` is listed as erased, every id under it counts as erased, unless the key or a header still gives it. If the type is unknown too, the event counts as some erased person's.

**Tests.** `DamagedEventsTest.whatALaterPolicyMakesPersonalGoesWithAValueThatWasErasedWhole`.

**Cost.** As for the rest of a damaged event, the newly personal parts go even if they were another's in it.
