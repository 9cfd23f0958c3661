# Saving what has been deleted

**The problem.** A recovery or a restore gives a partition an older log, and only an operator's trim was known outside the log ([spanners-5](bugs/partitions/spanners-5-deletions-came-back.md)).

| when to save | verdict |
|---|---|
| A job's purge, every few seconds | Its answer would promise what a disaster could undo. It is saved before the answer. |
| Retention, only when it is lengthened | It misses retention by size, and a partition that is lost before the change has no leader to ask. |
| Retention, before each deletion | Exact, but a partition that lacks a saved deletion serves nothing, so every pass would stall its readers. |
| **Retention, just after, and again each second until it is saved** | Chosen. Nothing acknowledges retention, and the same rule saves what earlier releases deleted. |

**What a repeat may delete.** The first design repeated everything unchecked. That brings back all of a plaintext stream that was trimmed with `--override-holds`, since the hold still stands. So a trim saves the stamp of the holds that it was checked against, and is repeated whole while that is still the stamp. Otherwise the stream's policy picks out the held, and nameless events stay.

With no policy, or an outdated one, nothing can be picked out. Holding reads until the release could take years, and holding the migration up would keep the policy away for good. So the repeat is put off, the partition goes on, and retention's own passes finish it.
