# buckets-2: a takeover put declarations back

**Found by** the tester of the operator's tools (a model).

**How it showed.** A consumer that had gained a type since the backup missed a new event of it, with no alarm. One that had been made `sealed` got names.

**Cause.** Declarations came from the manifest.

**Fix.** The fence takes the last ones from the keepers' copy of the metadata, and a declaration that replaces another waits until they have saved it.

**Test.** `SuccessionTest.theLastDeclarationsStand`.

**Cost.** Without the keepers, such a declaration takes effect but times out. A first one does not wait: `SinceTheBackupTest` has it work without them, and losing it leaves the consumer undeclared.
