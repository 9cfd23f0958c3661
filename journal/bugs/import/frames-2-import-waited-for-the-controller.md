# frames-2: with the controller away, a group that moved to an import read nothing

**Found by** the tester of the fixes to groups and imports (a model).

**How it showed.** Two of the controller's nodes were killed. A consumer of an unpromoted import and of an ordinary stream got no event of either.

**Cause.** A fix of [pipes-4](pipes-4-joined-by-a-pattern.md) held a position back until the controller had recorded who asked for it.

**Fix.** The position is given at once. The note waits in its coordinator's memory, which withdraws nothing of that group meanwhile, and is sent until it is taken (`UnsavedReaders`). So is the note of a join.

**Test.** `UnsavedReadersTest`, for the waiting note. Nothing is left in a position's way to test: the call that notes it returns no future.

**Cost.** The note is lost if that node stops first, which is part of pipes-4.
