# hunch-94: an `open` consumer began to get nulls at its cutover

**Found by** the tester of the migration runbook (a model).

**How it showed.** On a secure cluster, a consumer without the `quarantine` grant got quarantined values until its cutover, and nulls after it. The manual says that it sees no change.

**Cause.** The sealed stream opens those values only with that grant, and the cutover checked only the `open` grant.

**Fix.** The cutover of a plaintext stream that has a quarantine key is refused for such a consumer. The grant gives it nothing that it can't read already. Serving it without the grant would break the promise that only the grant opens those values.

**Tests.** `FindingsTest.noCutoverTakesQuarantinedValuesFromAConsumerThatReadsOpen` and `aCutoverNeedsNoQuarantineGrantIfNothingIsQuarantined`.

**Cost.** An operator who wants those values withheld must grant, cut over and revoke. The grant is asked even of a consumer whose `--types` leave them out.
