# hurry-1: a group that was deleted just after its first commit got the source's old position back

**Found by** the reader of the checks (a model), who asked why a test slept for 3 s.

**How it showed.** A group commits on an imported stream, and an operator at once deletes it for a replay. It then resumes at its old position at the source, and not at its start.

**Cause.** Only the group's own offsets said that it had moved, until the next pass over the source noted that in the metadata, up to a second later. Nothing waited for the note.

**Fix.** Deleting a group, or its offsets, first awaits the note. A pass that was already asking the source looks at the notes again before it writes.

**Test.** `ImportFaultsTest.aMovedGroupThatIsDeletedHereDoesNotFollowTheSourceAgain`, without its sleep.

**Cost.** Such a deletion needs the controller, and is otherwise refused with an error that clients retry.
