# remnants-1: an erasure took kept values from a backup whose stream was deleted, or that was written off

**Found by** the fixer of erasure (a model), from a tester's lead.

**How it showed.** In the simulator, a migration gave a field to a kept purpose after a backup. Once the stream was deleted or the backup written off, erasures were accepted, though the backup has that field under the person's own key.

**Cause.** The guard on moving values went through living streams and outstanding copies. Both backups can still be restored.

**Fix.** A move stands until every outdated backup is revoked. Its row outlives its stream, also through a takeover.

**Test.** `MovingValuesTest.soIsOneThatIsWrittenOffOrWhoseStreamIsDeleted`.

**Cost.** Writing such a backup off no longer ends the refusal.
