# remnants-2: nothing was kept of someone whose only invoices were in a written-off backup

**Found by** the fixer of erasure (a model), from a tester's lead.

**How it showed.** In the simulator, a plaintext backup had an invoice that the stream deleted before its migration. The backup was written off, and the person erased. After a takeover the invoice was null.

**Cause.** With every copy written off, someone with no key for a purpose was taken to have nothing for it.

**Fix.** A backup counts as unsealed until it is revoked. A lost disk doesn't, since nothing is restored from it.

**Test.** `MovingValuesTest.aWrittenOffBackupMayHaveAnyonesInvoices`.

**Cost.** While a written-off backup stands, everyone who is erased keeps the kept purposes.
