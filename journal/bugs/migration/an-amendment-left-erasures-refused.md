# An amendment that mended misplaced values left erasures refused

**Found by** `GuessesAtTheSwitchTest.norErasuresOnceTheFieldIsDeclared`, in a full run. No release had it.

**Cause.** The keys that a search had found to hold others' values stood past an amendment that gave those values to their holders. Until the next search, the refusal said to migrate again.

**Fix.** An amendment outside a migration has them searched for again. Meanwhile their erasures are refused only for now, and tried again.
