# crates-5: after a takeover, expired events stayed when their hold was released

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** Three events that retention had kept for a hold were still served a minute after its release.

**Cause.** As in [hunch-93](../migration/hunch-93-released-events-shared-a-range.md). A restore loaded them into one file with unexpired events, and retention drops whole files.

**Fix.** A backup says how far each such partition had expired, and the restore saves that in the metadata. After the takeover, retention goes at least that far, and keeps what any hold needs, as it always does.

**Not taken.** Starting a new file at that offset would not have helped retention by size.

**Test.** `IncrementalTest.thoseThatItKeptGoAtTheReleaseAfterATakeoverToo`.

**Cost.** A number in the manifest, and a table.

**Limits.** Backups from before the switch to 0.3.0 lack the number, so there these events go with their file. As after a trim, the file keeps their sealed bytes until the rest of it expires.
