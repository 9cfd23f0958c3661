# hunch-136: an erased boolean key hides another entry from decoders

**Found by** the tester of readers and clients (a model), from reading, and shown by the fixer of sealing (a model).

**How it shows.** A Protobuf `map<bool, …>` has `false` for one person and then `true` for another, and its keys are sealed. The second's erasure makes that key `false`, and a decoder keeps only the last entry of a key.
The first person's bytes are still stored and served.

**Cause.** A boolean has no spare value for a placeholder.

**Still open.** The only placeholder that can't collide is the key itself, which would leave it readable. Leaving the entry out moves the positions that other entries' placeholders and paths go by, which is a new format.
Calling the event damaged would lose all of it with either erasure, which is worse. A policy avoids it by leaving such keys clear.

**Test.** `MaskedEventsTest.anErasedBooleanKeyHidesNoOtherEntryFromADecoder` is expected to fail.
