# taps-4: an erasure during a second migration of Protobuf raised a false mismatch

**Found by** the tester of readers and clients (a model).

**How it showed.** A new policy took an optional field from its person, who was erased between a range's sealing and its audit. The backfill was blocked.

**Cause.** The audit allows for that, but paired the two events' members by position. An erased Protobuf field is left out, or is shown in its numbered turn.

**Fix.** Under a schema, members are paired by name, or by position if the name is erased. One may be missing only where its path is erased.

**Test.** `MaskedEventsTest.aFieldThatALaterPolicyFreesMayBeErasedFromTheOldStreamAlone`.

**Cost.** In such an event the audit does not compare the order of the fields.
