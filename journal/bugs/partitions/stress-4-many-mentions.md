# stress-4: two batches that named many people stopped the cluster

**Found by** the reviewer of limits under stress (a model).

**How it showed.** Two batches of 10,000 events, each naming the same 900 people, ran each leader out of memory.

**Cause.** The limit counted different people. Memory goes by mentions, and the budget took sealing for three times the decoded size.

**Fix.** That of [sealing-6](../sealing/sealing-6-sealed-before-measured.md). Mentions that own nothing count toward the request's room too, and a request with millions runs alone. If its batches are too large only together, the later ones get a retriable refusal.

**Tests.** `CrowdedAppendTest.aBatchThatWouldSealPastTheLimitIsRefusedBeforeAnyKeyIsMade`.

**Cost.** As for sealing-6.
