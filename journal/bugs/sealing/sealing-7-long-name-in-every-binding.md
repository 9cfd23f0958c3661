# sealing-7: a long name under two wildcards stopped each leader

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** An append of 840 KB, with one name of 400,000 characters above 40,000 ids, ran the leader out of memory, and its retry the next.

**Cause.** `EventPeople.binding` kept a string with the whole name for each element.

**Fix.** Each name is decoded and numbered once, when the walk first needs it. `ErasedPaths` no longer decodes a name that is longer than any listed path.

**Tests.** `LongNamesTest.aNameUnderTwoWildcardsIsReadOnce`.

**Cost.** None.
