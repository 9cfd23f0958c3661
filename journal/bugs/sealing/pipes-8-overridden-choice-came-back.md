# pipes-8: erasing the last choice of a Protobuf oneof brought an overridden one back

**Found by** the tester of clients and connectors (a model).

**How it showed.** A message had two choices of one oneof, and decoders take the last. Once its owner was erased, the oneof read as the other, which no consumer had seen.

**Cause.** An erased field is left out, and the scan didn't look for an earlier choice.

**Fix.** Such an event is damaged, as one with a repeated member is, unless the last choice stays in the stored form or both have one owner (`RivalChoices`).

**Test.** `FieldOrderTest.twoChoicesOfAOneofAreDamageIfLeavingTheLastOutWouldBringBackAnother`.

**Cost.** Such events are refused or quarantined. Serializers write them only when messages are joined.

Two choices in two parts of one nested message were a bug of their own, [shelves-3](shelves-3-oneof-in-two-parts.md).
