# core-6: without the keepers, a restarted node served `sealed` consumers nothing of migrated history

**Found by** a tester of the core (a model).

**How it showed.** The keepers were stopped, and two log nodes restarted in turn. The partitions that those led served nothing of a migrated stream, with no error, while a stream that was born sealed was served whole.

**Cause.** A range file leaves key ids out, and a read hashes them again from the clear ids. Only the keepers gave the key for that.

**Fix.** A node that has not met the keepers asks its peers for that key (`PeerHashKey`), and uses it for reads alone. Restarts one after another pass it on. If all restart at once nobody has it, but then no partition elects a leader before the keepers answer either.

Keeping the key on disk was rejected, since a stolen disk would then tell who has been erased. Key ids in the range files would not help the files that exist.

**Test.** `AbsentRolesTest.nodesThatRestartWithoutTheKeepersServeMigratedHistorySealed`.

**Cost.** One new call between members, from release 0.3.0.
