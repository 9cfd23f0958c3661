# trials-12: nothing was kept of someone whose invoice was under a written-off quarantine key

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** She was `erased` with nothing kept, and the migration that then attributed her invoice destroyed it.

**Cause.** Every written-off copy but an import's source counted as sealed.

**Fix.** A copy that stands for events of a living stream never counts as sealed: a quarantine key's, an amendment's, and those of an earlier release.

**Test.** `KeptDatesTest.aWrittenOffQuarantineKeyMayHaveAnyonesInvoices`.

**Cost.** While such a copy exists, everyone is erased only in part.
