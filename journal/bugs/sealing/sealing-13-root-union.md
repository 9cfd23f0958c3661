# sealing-13: an erased event of an Avro union turned into another type

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Under the schema `[Order, Ping]`, an erased Order decoded as a Ping, and a consumer of Orders missed it before the cutover.

**Cause.** A blank union takes its shortest branch, and at the root the branch is the entity type.

**Fix.** With `schema` among the places for the type, the whole value keeps its branch. Otherwise it doesn't, since the branch may then be personal.

**Tests.** `FramedEventsTest.anErasedValueOfAUnionOfTypesKeepsItsType`.

**Cost.** None.

**What 0.2.0 stored** has the wrong branch as its placeholder, and the right entity type. A node now puts the type's branch back whenever it opens such an event for someone erased (`ErasedBranches`), so consumers and later migrations get it right. The test is `EarlierReleaseTest.anErasedValueOfAUnionGetsItsBranchBack`.

**The reader library** still gave the stored placeholder, and an earlier argument held that it must, since it has no schema. But the cluster has. The library now asks a node what a wholly erased value of that schema and type reads as, and remembers the answer (`Blanks`, and `reader/blank`).
The tests are `EarlierReleaseTest.soItDoesForAReaderThatHasNoSchemaAndAsksTheCluster` and `SealedReaderTest.aFramedValueThatIsWhollyErasedReadsAsTheClusterSays`. It costs one call for each such schema and type. `ReaderLibraryTest` has it on real processes. A kept record names no stream, so the answer needs one that still has the type, and all that do must agree.

**What nothing can tell.** 0.2.0 stored an event of the type `*` with the shortest branch and no other trace of its own, outside the envelope whose key is gone. Every reader gets that branch.
