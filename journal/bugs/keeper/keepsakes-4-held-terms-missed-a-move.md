# keepsakes-4: a held request destroyed invoices that had moved to a newly kept purpose

**Found by** the tester of the fixes to purposes (a model).

**How it showed.** During a hold, `billing` became kept, and a migration moved invoices to it from `tax`. The release destroyed them.

**Cause.** The fix of trials-9 ran a held request wholly on the settings of its own day.

**Fix.** It keeps a purpose that was kept on that day, or is at the release.

**Test.** `KeptDatesTest.aHeldRequestKeepsWhatWasKeptThenAndWhatIsKeptAtItsRelease`.

**Cost.** A held request may keep more than its answer said. `--override-keep` ends that.
