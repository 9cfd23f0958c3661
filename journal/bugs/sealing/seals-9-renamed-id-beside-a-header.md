# seals-9: a renamed person was not refused if her ids listed a header too

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** With `id: [$.courier.id, header:courier]`, a schema that called her `driver` had her record sealed as the buyer's.

**Cause.** A role counted as missing from a schema only if all of its ids were in the value.

**Fix.** That of [admitted-6](admitted-6-renamed-id-was-anonymous.md).

**Test.** `RenamedIdsTest.soIsAValuesThoughHerIdMayAlsoBeInAHeader`.

**Cost.** As there.
