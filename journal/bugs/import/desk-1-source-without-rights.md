# desk-1: an import from another Shredlog cluster was refused promotion as unreadable

**Found by** a run of the recorded history's `desk` scenario, seed 11.

**How it showed.** `stream promote` was refused with `UnsupportedVersionException`, and the advice to check that the source was up. Nothing pointed to `stream accept-positions --all`, which got past it.

**Cause.** The fix of connectors-3 asks the source what its user may do on the cluster. A source without that call failed the whole check.

**Fix.** That is now a doubt about the list of groups, like a missing right, so the refusal names that command.

**Test.** `SourceTopicTest.aSourceThatCannotListRightsIsDoubtedAndNotTakenForUnreadable`.

**Cost.** Such an import needs that one more command.
