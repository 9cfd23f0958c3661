# owned-4: a check in memory counted as reading a file back

**Found by** the reviewer of admitted faults (a model), in the journal.

**How it showed.** A short migration deleted its plaintext though no sealed file had been read from a disk. With the same bit flipped in all three copies, the history was gone.

**Cause.** The check before a file gets its name counted as a read-back for six hours. It and the audit may both read the node's memory.

**Fix.** `RangeFiles` notes whether a check read the disk, and retirement accepts only one that did. The patrol still goes by either, so it does not evict a new file that awaits its audit.

**Test.** `DamageWhileDownTest.andIfNoDiskHasWhatWasWrittenToIt`.

**Cost.** Each replica reads all its new files once more. At first it did so at retirement, which took 8 to 15 s in place of 2.5. It now [reads them early](../../reading-back-early.md).
