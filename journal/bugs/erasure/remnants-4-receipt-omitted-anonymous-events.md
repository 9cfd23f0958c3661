# remnants-4: a receipt omitted the anonymous events of a deleted stream

**Found by** the fixer of erasure (a model), from a tester's lead.

**How it showed.** In the simulator, a stream with anonymous events was backed up and deleted. A receipt then had no `anonymous_events`, though the backup could still open them.

**Cause.** It went only by the present policies.

**Fix.** It also mentions the living days' keys whose lifetime no present policy has, with their last date.

**Test.** `AnonymousExpiryTest.aReceiptMentionsThoseOfADeletedStreamUntilTheyHaveExpired`.

**Cost.** One more call to the ledger. Streams with one lifetime share their keys, so a living one's line stands for a deleted one's too.
