# apps-7: a group that was deleted here got its old position back from the source

**Found by** the tester of applications and imports (a model).

**How it showed.** A replay began at 60 and not at 0.

**Cause.** Only a group's own offsets showed that it had moved.

**Fix.** `MovedGroups` also notes that in the metadata, until the import ends.

**Test.** `ImportFaultsTest.aMovedGroupThatIsDeletedHereDoesNotFollowTheSourceAgain`.

**Cost.** A row for each moved group. It is written by the next pass, so a group that is deleted within a second or so of its first commit here still follows again.
