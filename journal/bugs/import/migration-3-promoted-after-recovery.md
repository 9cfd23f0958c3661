# migration-3: promotion accepted an import that had lost its events

**Found by** the reviewer of migrations (a model).

**How it showed.** An imported partition was recovered from a replica that had one event of 600,000. Promotion passed, with all counted as checked.

**Cause.** The comparison's progress is in the metadata, and was trusted over the log.

**Fix.** As for [connectors-5](connectors-5-emptied-partition.md). A leader whose log ends before the stored progress also drops that progress, so what is copied again is compared again.

**Test.** The check of the leaders' ends is tested with connectors-5. The recovery itself was run with the reviewer's script, and has no test in the project.

**Cost.** Such a partition is compared from its start.
