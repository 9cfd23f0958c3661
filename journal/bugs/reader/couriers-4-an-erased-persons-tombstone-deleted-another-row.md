# couriers-4: through the library, an erased person's tombstone deleted another row

**Found by** the tester of clients and connectors (a model), on real processes.

**How it showed.** A table had keys `{shop, user}`, and default rows with a null user. A tombstone or write for an erased user deleted or replaced the default. So did her history, if she was erased before the migration.

**Cause.** The fix of seals-1 marked only records whose key is in an envelope. These are stored with the field already blank, in none.

**Fix.** A record whose key is erased or lost as stored gets `shredlog-row` too.

**Test.** `PartialKeysTest.soIsItOfOneWhoseKeyWasErasedBeforeItWasStored`.

**Cost.** That header on those records.
