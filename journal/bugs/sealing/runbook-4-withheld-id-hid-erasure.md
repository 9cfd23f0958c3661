# runbook-4: a reader without the quarantine grant got an erased person's fields

**Found by** the tester of the migration runbook (a model).

**How it showed.** In a second migration, a quarantined event's newly personal city was still served after its person's erasure, but only to consumers with fewer rights.

**Cause.** The quarantined parts were withheld before the newer policy's mask, and the id was among them.

**Fix.** `Withholding` masks the page as it opens whole, and takes the quarantined parts out last. Types come from the whole event too.

**Test.** `SecondMigrationTest.aReaderWithoutTheQuarantineGrantIsMaskedByAnIdThatItCannotSee`.

**Cost.** Such a page is opened twice.
