# seals-8: an id that was renamed inside its person's record made her events anonymous

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** Under `owns: [$.user]`, a schema renamed `id` to `user_id`. Ada's events were read after she was `erased`.

**Cause.** The schema was asked only when a field was undeclared, and none was.

**Fix.** That of [admitted-6](admitted-6-renamed-id-was-anonymous.md).

**Test.** `RenamedIdsTest.norOneWhoseSchemaRenamesTheIdInsideItsPersonsRecord`.

**Cost.** As there.
