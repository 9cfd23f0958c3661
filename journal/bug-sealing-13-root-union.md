# sealing-13: an erased event of an Avro union turned into another type

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Under the schema `[Order, Ping]`, an erased Order decoded as a Ping, and a consumer of Orders missed it before the cutover.

**Cause.** A blank union takes its shortest branch, and at the root the branch is the entity type.

**Fix.** With `schema` among the places for the type, the whole value keeps its branch. Otherwise it doesn't, since the branch may then be personal.

**Tests.** `FramedEventsTest.anErasedValueOfAUnionOfTypesKeepsItsType`.

**Cost.** None.

**What 0.2.0 stored** has the wrong branch as its placeholder, and the right entity type. A node now puts the type's branch back whenever it opens such an event for someone erased (`ErasedBranches`), so consumers and later migrations get it right. The test is `EarlierReleaseTest.anErasedValueOfAUnionGetsItsBranchBack`.

**Still open.** The reader library gives the stored placeholder until the stream is migrated again, and for ever from a copy that a consumer has kept. It has no schema, and the record has nothing else of the branch, so no fix can exist there. The type that it reports is right. An event of the type `*` doesn't say which branch it had either.
`EarlierReleaseTest.soItDoesWhereThereIsNoSchema` shows it.
