# clocks-4: with two of five nodes down, a restart of a third stopped groups that had a running majority

**Found by** the tester of the fixes to the core (a model). The fix of [vigil-4](vigil-4-image-of-a-clean-stop.md) caused it. That had been put down as a cost, but it broke the promise that a minority costs only time.

**Cause.** One group whose other voters were both away kept the whole disk in doubt.

**Fix.** The disk still stays in doubt, so that a restart hides nothing. But once the witnesses vouch, each replica counts as soon as another voter of its own group has answered. A hidden run can't have touched that group.

**Test.** `RestartBesideLostGroupTest`.

**Cost.** None.
