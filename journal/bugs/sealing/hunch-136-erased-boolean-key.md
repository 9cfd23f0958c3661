# hunch-136: an erased boolean key hides another entry from decoders

**Found by** the tester of readers and clients (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** A Protobuf `map<bool, …>` has `false` for one person and then `true` for another, and its keys are sealed. The second's erasure makes that key `false`, and a decoder keeps only the last entry of a key.
The first person's bytes are still stored and served.

**Cause.** A boolean has no spare value for a placeholder.

**The wrong guess** was that only the key itself can't collide. A reviewer of the known issues (a model) saw that the other value will do. If a living entry is `false`, serving the erased one as `true` tells a reader nothing new.

**Fix.** `BooleanKeys` does that as the last step before an open reader gets an event, with the event's schema. Two erased keys read as `false` and `true` in their order, whatever they were.
The reader library has no schema, so it sends such a value to a node, through the call that it already has for blanks.

**Not taken.** Doing it wherever events are masked or opened, as first proposed. A scrubbed file would keep the `true` after the other person's erasure too, and so give their key away. It would also differ from the sealed copy in the audit.
Leaving the entry out moves the positions that paths go by, which is a new format.

**Tests.** `MaskedEventsTest.anErasedBooleanKeyHidesNoOtherEntryFromADecoder`, `ServedBlanksTest.anErasedBooleanKeyHidesNoOtherEntry` and `SealedReaderTest.soDoesAnErasedBooleanKey`.

**Second fix.** The first had three gaps. The library asked only about values, and not about record keys. It skipped the call if the value had `shredlog_` as often as names were erased, which a living person's text can bring about.
And neither side looked at keys that were lost, and not erased. Keys and values now take one path, by one test of whether any name is gone. `RecordKeysTest` shows the first two.

**Cost.** An event with an erased map key and the bytes `08 00` is decoded once more as it is served, and in the library it costs a call.
The stored form, which a `sealed` reader gets, has `false` for every sealed key.
