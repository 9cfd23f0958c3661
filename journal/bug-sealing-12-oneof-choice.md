# sealing-12: the stored form showed which choice of a oneof was set

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Go writes a oneof last. The last path in an erased patient's `shredlog-sealed` header was the choice that had been set.

**Cause.** Unset choices were listed in their numbered places, and the set one where it came.

**Fix.** A choice that comes late leaves the same places empty as the highest choice would. Where fields came out of order, one owner's paths in each message are listed by number. Opening uses only an envelope's set of paths, so the format is the same, and the audit now compares by envelope.

**Not taken.** Putting all of a oneof's holes where its choice lies gives the choice away for serializers that write in order.

**Tests.** `FieldOrderTest`.

**Cost.** A sort for each such event. During an upgrade, an auditor of 0.2.0 may report a false mismatch for one, which a redo clears.

**Still open.** Records that are already sealed keep their order until the stream is migrated again. A hole's place must be stored, so a boolean that a serializer writes out of turn, on the other side of a clear field, still shows that it was set. So does the size of what is sealed.
