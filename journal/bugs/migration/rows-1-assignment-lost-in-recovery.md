# rows-1: after a restore from images, an erased person's assigned event was served again

**Found by** the tester of the recovery procedures (a model).

**How it showed.** A quarantined event was assigned to Ben after the log nodes' images were taken, and he was erased. Once they were restored, readers got the event whole. In [rows-2](rows-2-assigned-event-destroyed.md) he lived and the quarantine key had been destroyed, so his event was gone, and marked as erased.

**Cause.** An assignment lived only in its partition's log. A recovery can take back that entry and leave the older event.

**Fix.** `assign` also saves it in the metadata before it answers (`SavedAssignment`), and leaders save those of earlier releases. A partition that lacks one serves nobody, and begins no later migration, until it has it again (`AssignmentKeeper`).
The row has the owners, and the event as their keys seal it. That is encrypted once more, under a secret that is destroyed when its generation is retired: a later policy may make its clear parts personal, and the metadata's files are never scrubbed.

**Not taken.** Withholding the stream's quarantined events, as a takeover does, would not have saved the living person's event. Loading it from the newest backup needs the operator to have one, and to bring it.

**Test.** `RecoveredAssignmentsTest`.

**Cost.** A table, with up to 4 MiB of events in a cluster. An assignment needs the keepers' secret.

[rows-2](rows-2-assigned-event-destroyed.md) covers events past those 4 MiB, and those whose generation has been retired.
