# wire-2: a pattern that ignores case hung the coordinator

**Found by** the tester of the fixes for clients (a model).

**How it showed.** `(?i)t[a-z\x{80}-\x{ffff}]*` stopped every group on its node, with no alarm.

**Cause.** re2j never finishes folding U+1C80 to U+1C88. The fix of clients-2 counted only repeats.

**Fix.** A pattern that ignores case must be ASCII, as streams' names are.

**Test.** `CoordinatorInputTest.patternsAreRefusedOnlyIfTheyWouldCostTooMuch`.

**Cost.** Nothing that was measured.

A coordinator whose thread is stuck for another reason would still keep its shards.
