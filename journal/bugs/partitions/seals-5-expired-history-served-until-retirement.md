# seals-5: a consumer that had yet to move got expired anonymous values

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** Five days after a backfill under `expire: 1d`, a moved consumer got null and an unmoved one the IP address.

**Cause.** Plaintext was masked by today's anonymous key, which always lives.

**Fix.** Where a range is sealed, the reader looks there for the day (`BackfillDay`), and masks the plaintext by that.

**Test.** `AnonymousHistoryTest.theyGoForAConsumerThatHasYetToMoveToo`.

**Cost.** Under an `anonymous` policy, such a consumer's reads of history decode the sealed range too, and wait while the replica lacks it. The plaintext stays on disk until retirement. A page that begins in a range which is not yet sealed is masked by today's key throughout.

**Not taken.** A day in each range's note would have needed a new format, and missed ranges that span midnight or that 0.4.0 sealed.
