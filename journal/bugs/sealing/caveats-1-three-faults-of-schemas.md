# caveats-1: three faults of schemas that only the manual admitted

**Found by** the reviewer of open bugs (a model), in the manual's limits.

## A reused id

**How it showed.** A rebuilt registry gave an id to another schema. Its events were read by the old one, so a personal value could land in a clear field. There was only an alarm.

**Fix.** The follower lists a copy for the id. That one row holds erasures up and makes leaders refuse the id, and a write-off ends both. Only the followed registry counts: a `schema sync` from a wrong URL must not stop producers, and it fails with the conflict anyway.

**Not taken.** Treating the id as unknown everywhere would stop consumers, and every cache of schemas counts on a row never changing.

**What stays.** Nothing in an event shows which schema its producer meant, so events and erasures go on until the next comparison.

**Tests.** `UnknownSchemaTest.aReusedIdIsRefusedAndHoldsErasuresUntilItIsWrittenOff` and `FollowedRegistryTest`.

## Two versions of one reference

**How it showed.** Java's serializers take the first and Python's the last, so one of them was misread.

**Fix.** A sync compiles the schema by each version, and leaves it out if they read differently. `schema add` still takes the first, which is how the operator chooses, and later syncs accept that choice. Refusing every such schema would have refused those whose versions differ only in a comment. Rows that earlier releases stored stay as they are.

**Test.** `SchemaAdminTest.aSyncLeavesItToTheOperatorIfTheVersionsDiffer`.

## A map with one key twice

**How it showed.** See [hunch-131](hunch-131-erased-key-linked-another.md): an empty id passed for the other entry's erased one, and a scrub took the values of both.

**Fix.** From the switch it is damage, as a repeated member is in JSON, if the policy looks for ids in that map. An event that is already masked keeps its reading, and so does one that was sealed field by field.

**Test.** `JoinedMessagesTest.aMapThatLeadsToIdsIsDamagedIfItHasAKeyTwice`.

**Cost.** A set of keys for each such map, which never had a program. The search after the switch finds such an event that 0.5.0 sealed, though that was right.

## A reused id, in 0.7.0

**Fix.** A followed registry is listed as a copy, `followed-registry`. While an erasure waits for it, the controller reads how far keys are destroyed, compares every version and every held id, and raises the copy that far in the edit that lists what it found. `schema unfollow` compares first, and is refused if it can't.

**A trap.** Asking only by id would list a conflict again after every write-off, since a registry still gives a deleted version by its id. So an id that has been listed is compared only through versions.

**What stays.** Values are still stored in the clear until the next comparison, since an event doesn't show its schema. Nobody becomes `erased` beside them.

**Test.** `FollowedRegistryTest` reuses an id that no version has.

**Cost.** One pass through the registry for each batch of erasures, with a rest as long between two. Erasures wait while the registry is away.
