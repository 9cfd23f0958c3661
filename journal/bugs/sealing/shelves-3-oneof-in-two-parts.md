# shelves-3: an overridden oneof choice came back if its message was given in two parts

**Found by** the tester of the late fixes to backups and sealing (a model). It is the rest of [pipes-8](pipes-8-overridden-choice-came-back.md).

**How it showed.** `Order.place` was given twice, as when two serialized messages are joined. The first part chose the seller's `pick_up`, and the second the buyer's `ship_to`. Once the buyer was erased, the event read as `pick_up`, which no consumer had seen.

**Cause.** `ProtobufScanner` forgot a message's choices at the end of each part.

**Fix.** If any message came in parts, a second pass over the tape compares the choices of all its parts, at any depth. The event is then damaged on the same terms as with both in one part.

**Test.** `FieldOrderTest.soTheyAreInTwoPartsOfOneMessage`.

**Cost.** Such events are refused or quarantined. Only events with a message in parts take the second pass.
