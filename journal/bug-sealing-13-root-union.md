# sealing-13: an erased event of an Avro union turned into another type

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Under the schema `[Order, Ping]`, an erased Order decoded as a Ping, and a consumer of Orders missed it before the cutover.

**Cause.** A blank union takes its shortest branch, and at the root the branch is the entity type.

**Fix.** With `schema` among the places for the type, the whole value keeps its branch. Otherwise it doesn't, since the branch may then be personal.

**Tests.** `FramedEventsTest.anErasedValueOfAUnionOfTypesKeepsItsType`.

**Cost.** None.

**Still open.** An event that 0.2.0 sealed keeps the wrong branch in its stored form, though its entity type is right. A migration mends those whose person still lives.
