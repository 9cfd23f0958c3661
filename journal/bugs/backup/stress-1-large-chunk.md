# stress-1: one large batch made a backup that could never be restored

**Found by** the reviewer of limits (a model).

**How it showed.** A batch of 38 MB gave a backup that verified. Its restore ended with "No node answers".

**Cause.** A chunk holds at least one whole batch, and a restore sends it as one request. The admin API took 32 MiB, and closed the connection on more without reading it, so the reason never arrived.

**Fix.** `restore/events` takes 128 MiB, which is the most that a chunk can be, having come from its node in one message. So existing backups restore too. A request that is too large is read and discarded, up to 1 GiB, so that its answer arrives.

**Test.** `AccessTest.aRestoreMaySendAChunkOfMoreThan32MiB`.

**Cost.** A node may hold one request of up to 128 MiB from an administrator, where it held two of 32.
