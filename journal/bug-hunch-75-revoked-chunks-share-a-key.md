# hunch-75: a revoked backup's chunks stay under a key that later backups hold

**Found by** the tester of the operator's tools (a model), from reading. It has not been run.

**Cause.** Backups at one destination share chunks, and so their key. No command reads a revoked backup's own chunks, and a later backup that has plaintext holds erasures up itself. But events that were trimmed in between can be decrypted until that one is revoked too.

**Still open.** No fix has been tried, and no test shows it. The manual now says so, which is no fix.
