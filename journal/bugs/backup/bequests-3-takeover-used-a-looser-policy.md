# bequests-3: a takeover sealed a later stream's events by a deleted one's looser policy

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) in the simulator.

**How it showed.** A sealed stream was backed up, deleted and made again with a policy that seals the city too. A takeover brought back the first policy unasked, so the later stream's producers would have had their cities stored in the clear.

**Cause.** A namesake's policy counted only if the backup had none.

**Fix.** Before the fence, and again after it, the takeover compares the stream's policy with its namesake's in the old metadata. Unless it surely seals as much, under the same people (`Policy.sealsAsMuchAs`), the operator must give one with `--policy`. The namesake's `sealed` consumers then wait for their cutover.
A note in the ledger, as for plaintext, would go stale: the heir's own backups would be asked again.

**Test.** `RemadeStreamsTest.oneWhoseNamesakeSealedMoreIsTakenOverOnlyWithAPolicy` and the next.

**Cost.** A new refusal, which comes after the load, and also where two policies differ harmlessly. A namesake that was itself deleted is not seen. See also [bequests-6](bequests-6-migrated-stream-and-a-stricter-namesake.md).
