# rescue-9: during an upgrade from 0.2.0, `hold add` crashed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A `NullPointerException`, whenever a node of 0.2.0 answered. The hold was placed.

**Cause.** The command read a member of the answer that an earlier fix had added. No test ran the new command against an old node.

**Fix.** A missing list is empty.

**Test.** `MixedCommandsTest`, which runs 34 commands through a node of each release.

**Cost.** None.
