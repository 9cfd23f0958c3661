# seals-10: an object in place of the string with an id was anonymous

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** Under `id: $.context{}.user` with `$.context.page` clear, an event with `user` in an object outlived her erasure.

**Cause.** The object passed for read because the policy named a member of it, and the undeclared `user` went to the day's key.

**Fix.** That of [admitted-6](admitted-6-renamed-id-was-anonymous.md).

**Test.** `RenamedIdsTest.jsonWithNoSchemaIsNotAnonymous`.

**Cost.** As there.
