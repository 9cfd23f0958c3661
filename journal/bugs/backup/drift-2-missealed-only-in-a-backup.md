# drift-2: wrongly sealed events that only an earlier release's backup has hold no erasure up (open)

**Found by** the fixer of renamed ids (a model).

**How it shows.** By reading only.

**Cause.** The search at the switch looks at streams. If one has since deleted those events, nothing lists its backups. A restore is searched. No fix has been tried.

**Test.** None.
