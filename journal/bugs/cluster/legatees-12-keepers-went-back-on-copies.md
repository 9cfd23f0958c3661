# legatees-12: the manual's way back to an earlier release stopped the ledger

**Found by** the fixer of takeovers (a model), on real processes, from a lead.

**How it showed.** Three of four keepers were upgraded, someone was erased, and they went back together on copies of their folders. The ledger had no leader, and no sealed event could be read.

**Cause.** The manual gave one way for every node. But a keeper's copy lacks the present root's share, and keeps one that should have been destroyed.

**Fix.** A keeper goes back on an empty folder, one at a time. No guard is possible: it is the earlier release that opens the copy.

**Test.** `GoingBackTest` follows the new steps.

**Cost.** Each keeper copies the ledger again.
