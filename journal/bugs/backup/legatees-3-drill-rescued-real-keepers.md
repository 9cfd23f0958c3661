# legatees-3: a drill could recover and vouch for the real keepers

**Found by** the fixer of takeovers (a model), on real processes, from a lead.

**How it showed.** With two keepers down and their cluster running, `keeper recover` on a drill restarted the real ledger. In the simulator a drill also vouched for a keeper's disk.

**Cause.** Both commands were open to any cluster that borrows keepers, since the owner may be gone.

**Fix.** They are refused while any keeper hears its owner's controller (`KeepersOwner`). On a drill, `node vouch --all` covers only its own nodes.

**Test.** `DrillTest.itRescuesTheKeepersOnlyOnceTheirOwnerIsGone` and `anHeirThatHasYetToAdoptThemIsTheirOwner`.

**Cost.** One new call. Keepers of an earlier release don't answer it, and so stop nothing.
