# hoppers-1, hoppers-2: a `--by-key` store refuses people whom its input names, and kills a Streams job

**Found by** the tester of connectors (a model).

**How it shows.** The job dies of `INVALID_RECORD` at every start, with no alarm. It does so at a readmitted person's late write (hoppers-1), and if its input has `ids: ignore-case`, or a new person's first event has no personal value outside a purpose (hoppers-2).

**Cause.** `KnownIds` asks only whether the one key that the store's policy needs exists. Those inputs made another key, or none.

**The bug is still open.** Proposed: count a later life, and any of a person's key ids, as known. Make a key for everyone whom a sealed event names.

**Test.** `testing/bugs/sealing/hoppers-1.py` and `testing/bugs/sealing/hoppers-2.py` are expected to fail.
