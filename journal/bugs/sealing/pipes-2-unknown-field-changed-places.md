# pipes-2: a Protobuf field that the schema lacks changed places, and blocked its migration

**Found by** the tester of clients and connectors (a model).

**How it showed.** One message of an event had a sealed field out of numbered order, and another had an extension just before a sealed field. Those two came back swapped. The audit rightly called that a mismatch, which no redo could clear.

**Cause.** The fix that hides the order of sealed fields gave a rank to every unknown field of the event, and to known fields only in a message where something moved. At one place, the holes with no rank are filled first. No release had that fix.

**Fix.** The holes at one place of one message all have ranks, or none does (`Relisting`).

**Test.** `FieldOrderTest.andSoDoesOneInAnotherMessageOfTheEvent`, on 1,000 seeded events. The earlier seeded test had no unknown fields, and the one with an unknown field had one message.

**Cost.** None.
