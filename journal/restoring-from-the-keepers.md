# Restoring from the keepers' metadata

**Problem.** A takeover knew only what its backup had, and what hand-written code had copied into the ledger's notes. Each new fact needed a note, a duty that kept it current, a wait before the answer, and a reader.
A review counted 2,320 lines of that, and 9 of 80 sampled bugs. Rules for new streams, quotas and purposes were about to need the same.

**Options.**

| option | verdict |
|---|---|
| Put every table in the manifest | It loses what has changed since the backup, which is the whole difficulty. |
| Mirror declared tables into notes, row by row | A second copy to keep in step, with the races that the recipients' mirror had. |
| Read the image that the keepers already hold | Chosen. It needed only a way to know that they have it on disk. |
| Carry every table unless it opts out | Most tables name nodes, offsets or work in progress. A forgotten mark would bring back a wrong fact, where now it loses a setting. |
| List the lasting tables in code | A table's class may not be loaded, and the list would be code in `backup` again. The table's name carries the mark. |

**Design.** An edit that writes a lasting table completes once most keepers have saved the image (`SavedImages`). A takeover reads half of them and takes the newest image of the last cluster that finished a takeover, or else of their own.
It does so before the fence, since erasures can finish from then on, and again at its end. Recipients come from the same image, so their mirror is gone, and 0.3.0's notes are read once and deleted.

**What did not move.** The review hoped to remove 900 lines, by moving policies, assignments and retentions too. That guess was wrong, and the product grew by 236 lines.
Those facts are about a backup, which outlives its stream: a stream that was amended and then deleted has no row, but a restore must still mask it. So must one that an earlier takeover skipped.
Keeping rows for deleted streams would be the notes again, in a table that every node holds. Drills also poll those facts twice a second, and a whole image can have megabytes.

**Cost.** An edit of a lasting table waits for each keeper to write and sync its image, and is answered as timed out after 10 s without most of them. A new consumer costs one such save in place of a commit in the ledger.

**Tests.** `LastingTablesTest` uses tables that no product code knows. The tests of backups and takeovers did not change.
