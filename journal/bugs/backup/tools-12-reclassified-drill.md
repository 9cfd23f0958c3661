# tools-12: a drill of a reclassified stream was in no list

**Found by** the tester of the operator's tools (a model).

**How it showed.** A stream was backed up as impersonal, classified as plaintext, and deleted. A drill of the backup held no erasure up.

**Cause.** A classification was only in the cluster's metadata, which neither a drill nor a deletion keeps.

**Fix.** The ledger notes it. Backups and drills count as plaintext by that note, and a restore classifies its own stream by it.

**Test.** `DrillTest.aDrillOfAStreamThatWasReclassifiedAndDeletedIsWaitedFor`.

**Cost.** One more kind of note, under a prefix that earlier releases don't read.

The note follows the classification within about 100 ms while the keepers answer. A stream that was classified and deleted under an earlier release has none.
