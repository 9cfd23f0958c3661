# seals-7: a key's schema that renamed a person was not refused

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** An Avro key's `courier` became `driver`. Her id and phone went under the buyer's key or the day's, and were read after she was `erased`.

**Cause.** Only the value's schema was asked whether it had a place for each person.

**Fix.** That of [admitted-6](admitted-6-renamed-id-was-anonymous.md).

**Test.** `RenamedIdsTest.aKeysSchemaThatRenamesAPersonIsRefused`.

**Cost.** As there.
