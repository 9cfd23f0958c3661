# rescue-11: during an upgrade from 0.2.0, `backup create` failed where there was a backup already

**Found by** the tester of the operator's tools (a model).

**How it showed.** "unknown key `parent.skipped`".

**Cause.** The command sends the earlier backup's outline, to which fixes had added members, and a node refuses what it doesn't know.

**Fix.** An empty list is left out, and so is all that a later backup doesn't need of a stream. The new test found the second: `sound` had been added meanwhile.

**Test.** `MixedCommandsTest`, which runs 34 commands through a node of each release.

**Cost.** None.
