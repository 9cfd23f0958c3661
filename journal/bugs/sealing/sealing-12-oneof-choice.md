# sealing-12: the stored form showed which choice of a oneof was set

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Go writes a oneof last. The last path in an erased patient's `shredlog-sealed` header was the choice that had been set.

**Cause.** Unset choices were listed in their numbered places, and the set one where it came.

**Fix.** A choice that comes late leaves the same places empty as the highest choice would. Where fields came out of order, one owner's paths in each message are listed by number. Opening uses only an envelope's set of paths, so the format is the same, and the audit now compares by envelope.

A boolean or number that came out of turn still showed by its hole's place, since an unset one is listed in its turn. Now every such field is listed in its turn (`FieldTurns`), and the envelope says in secret where it lay (`Relisting`).

**Not taken.** A hole for every owner in every gap between clear fields needs no change to readers, but makes every Protobuf event larger, and can't hold two people's fields in every order. A new format number would itself tell that something was out of turn. Putting all of a oneof's holes where its choice lies gives the choice away for serializers that write in order.

**Tests.** `FieldOrderTest`.

**Cost.** A sort for each such event, and about three sealed bytes for each field of a message in which one moves. That begins once every node runs 0.3.0. The 0.2.0 reader library opens such a record to an equal message, with its fields in another order. During an upgrade, an auditor of 0.2.0 may report a false mismatch for one, which a redo clears.

**What 0.2.0 stored** has the order on disk, and in the associated data, so no read can mend it. The search after an upgrade now finds it, whether or not the person lives, and erasures wait until the stream is migrated again. The test is `EarlierReleaseTest.pathsThatShowWhichChoiceOfAOneofWasSetAreFound`.
A first version took the fields' numbers from the opened event, which has none for someone erased.

**Still open.** The size of what is sealed shows, as the manual says.
