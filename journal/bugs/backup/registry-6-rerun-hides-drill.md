# registry-6: a restore that was run again with `--skip-stream` hid a plaintext drill

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** A drill of a plaintext backup was restored again with its stream skipped, as the refusal advised. It left the list of copies, and a person became `erased` while its disks had her name.

**Cause.** Each run wrote the drill's declaration from that run's streams alone, and with the present epoch.

**Fix.** The declaration covers every stream that the drill has, is never withdrawn but by a takeover, and keeps its first epoch.

**Test.** `DrillTest.aRerunThatSkipsAPlaintextStreamStillDeclaresIt`.

**Cost.** A drill that was written off is listed again if a restore is run on it.
