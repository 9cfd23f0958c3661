# bequests-5: one damaged file of keys made every backup of a chain unrestorable

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) on real processes.

**How it showed.** The log nodes were lost, and the first backup's file with one person's key was damaged. The takeover was refused, and told the operator to use another backup, though all of them shared that file.

**Cause.** `--keys-from` excused damage only in a later backup than the one that was restored.

**Fix.** With that option, the restore passes over its own damaged files of keys. The takeover then looks for those keys as for any others, and asks before it gives them up. Without it, the refusal names it.

**Test.** `DamagedKeyFileTest`.

**Cost.** Until that takeover has loaded the other keys, its drill can't open their values. See also [bequests-7](bequests-7-sound-keys-behind-a-gap.md).
