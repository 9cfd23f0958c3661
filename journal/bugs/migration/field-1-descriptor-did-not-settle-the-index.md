# field-1: a JavaScript producer's Protobuf event was read as its neighbour

**Found by** a tester of field reports (a model), from the source of `@confluentinc/schemaregistry` 1.10.1.

**How it showed.** A message had a map, and then the nested messages `PageView` and `Signup`. The schema was a descriptor, and the policy said `message_indexes: skip-maps`. A `Signup` was stored in the clear as a `PageView`, and outlived `erased`.

**Cause.** The fix of [apps-1](../sealing/apps-1-nested-message-index.md) assumed that a serializer which registers a descriptor counts its map entries. This one skips them. Only the entries that a `.proto` text implied were marked as uncertain, so the setting had no effect.

**Fix.** Every map entry is uncertain, however it is declared. `message_indexes` decides, and without it an event whose index may mean either of two messages is damaged. `schema add` no longer asks for a descriptor, which settles nothing.
At the switch to 0.4.0, `SecondSearch` has a stream searched if the cluster holds such a schema and the stream's policy doesn't say `count-maps`.
So does a restore of a backup from before 0.4.0, whatever its schemas, since it has yet to load them.

**Not taken.** Counting a descriptor's maps unless the policy says otherwise would spare Python producers a line, and leave the leak as the default. The new reading doesn't wait for the switch: it differs only where the old one was a guess.

**Tests.** `FramedEventsTest.norDoesADescriptorSettleThat`, `SecondSearchTest.aMessageThatWasReadAsItsNeighbourIsFound` and `EarlierBackupsTest.soDoThoseThatRelease030MayHaveMisread`.

**Cost.** Such events of a producer that counts maps are refused until the policy says `count-maps`. Nothing records which stream uses which schema, so one such schema has every stream that reads framing searched once.
