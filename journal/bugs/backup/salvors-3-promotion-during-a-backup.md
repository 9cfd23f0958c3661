# salvors-3: an import that was promoted during a backup could not be promoted after a takeover

**Found by** the tester of the operator's tools (a model).

**How it showed.** `stream promote` always said that a partition was longer here than at the source, which nobody had touched.

**Cause.** The backup saved the import as unpromoted, and then copied events that were appended after the promotion. The fix for masons-6 limited the import to the promotion's ends, and promotion wanted the log to end exactly there.

**Fix.** A log may be longer once the source has reached that limit. Cutting the backup short was weighed, but would drop acknowledged events, and mend no backup that exists.

**Test.** `ReachTest.aLogMayBeLongerThanItsSourceOnlyPastALostPromotion`.

**Cost.** None.
