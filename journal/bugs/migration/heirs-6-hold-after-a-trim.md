# heirs-6: a hold that was placed after a trim brought a trimmed event back in a recovery

**Found by** the tester of the fixes to restores and quarantine (a model), on real processes.

**How it showed.** The restored partition repeated the trim, but served the one event of the person who had since been held.

**Cause.** A repeated trim keeps whatever the present holds need. The manual's new sentence, that trims stand, left that out.

**Fix.** The manual now says so, and the code is unchanged. The other way would have a trim delete an event that is known to be a held person's, which none may do. The event goes at the release.

**Test.** `RecoveredTrimsTest.itSparesThoseWhoAreHeldByThenUntilTheirRelease`.
