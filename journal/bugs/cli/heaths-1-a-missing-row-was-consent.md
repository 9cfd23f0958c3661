# heaths-1, nieces-2 and nieces-6: a `no` on a person's own row was lost

**Found by** two testers (models): of files as people save them, and of earlier leads.

**How it showed.**

- heaths-1: `people.csv` was sorted with its header. `hold release --people` freed someone whose `no` was above it, and their waiting erasure ran.
- nieces-2: a sweep moved a held person's row to `active.csv`, with the same result.
- nieces-6: her own row said `no`, another listed id's row for her said `yes`, and she was erased.

**Cause.** All above the header was a title. A missing row became `?`, which a release took. Each person's rows were judged apart.

**Fix.** Rows count wherever the header is. A release is refused while a held person's own row is missing. When a command puts that row back, it keeps the doubt `new` until it has a verdict, or a dry run in between would have turned the gap into consent again. An active person's own row stays in the file while the folder holds her. A `yes` is refused on any id of someone who is left out, in any letter case.

**Weighed.** Refusing every `?` at a release would stop those who held beside an import and never reviewed. Sparing all of `active.csv` would leave no way to release them.

**Tests.** `PeopleFileTest.rowsCountWhereverSortingHasPutTheHeader`, `SearchModelTest`, and in `PeopleFolderTest`: `aReleaseHeedsANoAboveTheHeader`, `aMissingRowReleasesNobodyEvenOnceItIsPutBack`, `aHeldPersonKeepsHerVerdictWhenASweepFindsHerActive` and `aNoOnHerOwnRowIsNotOverruledByAnothersRow`.

**Cost.** Where 0.6.0 has already moved a held person to `active.csv`, her verdict is gone. Her row comes back with `no`.
