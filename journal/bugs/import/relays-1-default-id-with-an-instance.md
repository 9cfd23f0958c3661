# relays-1: Java's default `client.id` wasn't named after its group if it had an instance id

**Found by** the tester of clients and imports (a model).

**How it showed.** A consumer with `assign()` and `group.instance.id=pod-0` read an import and committed nothing. Its group was deleted at the source, its position went here too, and it skipped five events.

**Cause.** The fix of [frames-3](frames-3-look-kept-a-position.md) took only a number after `consumer-GROUP-`. Java puts the instance id there if it has one.

**Fix.** Any ending counts. The manual also says that a client's name on a secure cluster is its user.

**Test.** `ReadingGroupsTest`.

**Cost.** A tool whose id begins so, and is also a consumer's, keeps the group's position by asking for it.
