# lenses-4: a tombstone bypasses the deserializer's check of keys

**Found by** the tester of clients and connectors (a model), as a lead.

**How it showed.** On real processes, the deletion of `{"shop":"uk","user":"ada"}` reached the program with a null user, and no error.

**Cause.** Kafka calls no deserializer for a null value.

**Fix.** None. A consumer that gets only such records runs none of the library's code on them. `SealedReader` opens them rightly.

**Test.** `testing/bugs/reader/lenses-4.py` is expected to fail.

**Cost.** None.

**Considered.** Serving those keys as null would hide the deletion instead, and break 0.4.0's `SealedReader`. Demanding a key deserializer of ours would stop every present program, though few have such keys. Refusing at the start can't work, since the deserializer isn't told the streams.
