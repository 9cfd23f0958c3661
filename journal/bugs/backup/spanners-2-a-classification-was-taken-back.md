# spanners-2 and wedges-1: a backup stopped counting as plaintext when its stream was classified again

**Found by** the tester of the operator's tools, and the tester who followed its leads (both models).

**How it showed.** A `no-personal-data` stream was backed up with someone's name in it. It was classified `--plaintext`, cleaned, and classified back. A takeover or a drill of that backup then served her name, and she became `erased` (spanners-2). The next backup shared the chunk that straddled the stream's new start, so revoking the first one left her name under a living secret (wedges-1).

**Cause.** The ledger had one note for the stream, which followed its present classification. A backup was judged by that.

**Fix.** Each time as `plaintext` gets a numbered note that is never taken back, and a backup records the last number that it saw. It is plaintext for good once there is a higher one, and shares chunks only with backups of its own number. `stream classify --no-personal-data` waits for the note, and a takeover asks again after its fence. See [the design](../../what-a-backup-is-judged-by.md).

**What 0.6.0 stored.** Its note counts as number 1 whatever it says, and its backups have 0, so all of them are listed. If a takeover has come since one of them, the stream is made `plaintext` once. People who were declared `erased` meanwhile stay so: revoking the listed backups makes that true.

**Test.** `ReclassifiedTest`. The script of wedges-1 now stops at its last step: it gives a false start for the new backup, which [a restore refuses](spanners-3-a-restore-opened-short.md). Before that it shows that the backup shares nothing.

**Cost.** `stream classify --no-personal-data` is refused while the keepers are away, where it took effect and timed out. The first backup after it copies that stream afresh. Reading the catalogue takes one more call, beside an existing one.
