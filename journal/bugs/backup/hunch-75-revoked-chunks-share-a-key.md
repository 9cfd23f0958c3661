# hunch-75: a revoked backup's chunks stayed under a key that other backups held

**Found by** the tester of the operator's tools (a model), from reading.

**How it showed.** In the simulator, the secret of a backup that was still whole decrypted chunks that only a revoked one listed: events that had been trimmed in between, or that came later.
No erasure finished early through it, since backups that share chunks hold erasures up alike.

**Cause.** Backups at one destination shared chunks by sharing the stream's one key.

**Fix.** Each backup has a new key, from which each chunk's is derived. A later backup gets the keys of just the chunks that it lists, wrapped under its own secret.
A key for each backup, handed on whole, was rejected: it would still open the trimmed chunks. A random key for each chunk would be dropped by the command of 0.2.0, which would then write a backup that can't be read.

**Tests.** `RevocationTest.aLaterBackupOpensNoChunkThatOnlyARevokedOneHad` and `norDoesAnEarlierOne`.

**Cost.** Version 2 of the manifest, with 60 bytes more for each shared chunk. Backups share no events until the switch to 0.3.0, nor when an earlier release's command takes them.
Chains that earlier releases wrote keep their one key, as nothing rewrites a destination. No new backup inherits it.
