# cellars-3: a classification struck off disks that still had purged plaintext

**Found by** the tester of backups and upgrades (a model).

**How it showed.** A plaintext table's personal rows were overwritten and compacted away, and it was truthfully classified `--no-personal-data`. One node was down all the while, or came back on an image. The person became `erased` with all 50 of her values on it.

**Cause.** The operator's word covers the events that are left. The cluster took it for every disk and backup, whatever they had that the stream had deleted.

**Fix.** A classification records how far each partition had deleted (`Purge`). If any had, the disks stay listed, and each node strikes its own off once its files have none of that (`PurgedCopies`). Images are listed again, and lost disks need a write-off.

The same mistake was in four more places:

- A trim frees only whole files, so even a disk that has caught up may have the events. It stays listed until the file goes, and can be written off.
- A recovery can undo the purge. The stream is then `plaintext` again.
- A later drill of an earlier backup wasn't listed.
- The next backup shared that one's chunks, with their trimmed events.

**What failed.** We first took a log for clean if it began at the first entry that is still needed. A pass's file begins a little earlier, so those disks were never struck off. We had also assumed that a pass leaves nothing. One that is forced during another keeps that one's survivors in its file.

**Tests.** `PurgedStreamTest`, and two in `SuccessionTest`.

**Cost.** Such a classification needs every partition's leader. Erasures then wait as above, even if the deleted events were harmless, and the stream's next backup is a full one. A classification from before the switch to 0.5.0 has no such record.
