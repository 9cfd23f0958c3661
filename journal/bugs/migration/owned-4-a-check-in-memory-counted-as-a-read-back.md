# owned-4: a check in memory counted as reading a file back

**Found by** the reviewer of admitted faults (a model), in the journal.

**How it showed.** A short migration deleted its plaintext though no sealed file had been read from a disk. With the same bit flipped in all three copies, the history was gone.

**Cause.** The check before a file gets its name counted as a read-back for six hours. It and the audit may both read the node's memory.

**Fix.** `RangeFiles` notes whether a check read the disk, and retirement accepts only one that did. The patrol still goes by either, so it does not evict a new file that awaits its audit.

**Test.** `DamageWhileDownTest.andIfNoDiskHasWhatWasWrittenToIt`.

**Cost.** At retirement each replica reads, at full speed, whatever the patrol has not. That begins within a second, or ten on a node with very many files.
