# ledgers-2: during an upgrade, a search that had stopped early passed for a whole one

**Found by** a tester of quarantine and holds (a model), by reading, and then in the simulator.

**How it showed.** A stream had a quarantined event that an amendment attributes, and a later one that names someone held. A leader of 0.4.0 told a caller with 0.3.0's form of the answer that its search had finished and found nobody held. That release's `quarantine destroy --override-holds` goes on after such an answer.

**Cause.** The fix to [last-3](last-3-override-took-an-amended-event.md) stops the search at the first attributed event, and says so in a new member, which 0.3.0 ignores.

**Fix.** Such an answer is unfinished. A node of 0.4.0 looks at the new member first, so its refusal is the same.

**Test.** `AmendedHoldsTest`. **Cost.** While someone is held, a node of 0.3.0 says of such a stream that it is still being searched, until that node is upgraded.
