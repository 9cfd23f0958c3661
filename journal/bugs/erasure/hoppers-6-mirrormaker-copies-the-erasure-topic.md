# hoppers-6: the first erasure stops a MirrorMaker 2 that keeps the topics' names

**Found by** the tester of connectors (a model).

**How it shows.** With `IdentityReplicationPolicy` and the default topics, its source task is killed, and 10 of 20 orders reach the standby. There is no alarm.

**Cause.** The erasure makes `shredlog-erasures`, which is listed like any topic. The target refuses appends to its own.

**The bug is still open.** Only a name that MirrorMaker excludes by default, such as `__shredlog-erasures`, would need no setting. Proposed otherwise: an alarm for such an append.

**Test.** `testing/bugs/erasure/hoppers-6.py` is expected to fail.
