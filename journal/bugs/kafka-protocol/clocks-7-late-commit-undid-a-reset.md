# clocks-7: a commit that a proxy held up undid an acknowledged `offsets/set`

**Found by** the tester of the fixes to clocks and late requests (a model).

**How it showed.** A commit of 90 was held for 12 s. An operator set the group to 10 meanwhile, and it ended at 90.

**Cause.** The fix of [errands-2](errands-2-request-ahead-of-its-closing.md) noted only Kafka commits that the same node had taken.

**Fix.** It also notes offsets that the admin API sets, deletions of offsets and groups, and each time that the node begins to lead a shard, since another may have taken commits.

**Test.** `LateRequestsTest.aCommitThatAProxyHeldUpUndoesNoResetAndNoDeletion`. The case of a shard that comes back has none.

**Cost.** A commit without a generation is refused once if its connection was silent through such a change.
