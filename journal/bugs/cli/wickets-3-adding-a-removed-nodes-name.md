# wickets-3: an add that was cut short can't be repeated under a removed node's name

**Found by** the tester of the fixes to `node add` (a model).

**How it shows.** The repeat says that two nodes have the name.

**Cause.** `NodeCommands.Add` takes an add for begun only if `NAME.yaml` doesn't exist, and a removed node's files stay.

**The bug is still open.** Proposed: ask whether that file has the listed node's id.

**Test.** `testing/bugs/cli/wickets-3.py` is expected to fail.
