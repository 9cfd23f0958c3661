# laggards-2: someone was `erased` beside an event that came after the request

**Found** by the hot tier's first whole run: `testing/scenarios/run transfer 13 1`, at `038f7b23`.

**How it showed.** At 3.7 s, P3 failed: person 26 was `erased`, and an event of theirs was in a plaintext stream with no policy.

**The seed's cause was the check.** With the disks searched every 5 ms, the erasure was asked for at 1.19 s, while the stream was empty, and was declared at 1.54 s. The person's first event reached a disk at 1.95 s. The check looked two seconds later. It now excuses a person only if no disk had anyone's value when the erasure was asked for, and only before the migration begins.

**A limit that stays.** Someone else's event reached a disk at 1.50 s, 35 ms before that declaration. So an event can slip in between a disk's claim and the ledger's commit. Closing that would put a metadata commit before a stream's first append, and an event that came a moment later would still stay. The manual now says that an event sent to an empty stream after the request can outlast `erased`.

**A real bug, found by reading on.** Each disk took back only its own claim. If one died with the first events, its claim stood for good. Once the others were scrubbed, people who had been waiting became `erased` beside it, however much later.

**Fix.** The first disk to see an event takes back every disk's claim. Those that are still empty claim again.

**Test.** `ErasureTest.aDiskThatDiesWithAStreamsFirstEventsIsNoLongerTakenForEmpty`, which fails without the fix.

**Cost.** One more metadata write for each disk that stays empty.

**Fix in 0.7.0.** The claims are gone: a stream with no policy holds erasures up even while it is empty. A metadata commit before the first append would have closed only the 35 ms, and left every later event. `EarlierClaims` takes back what older nodes stored. The simulator's check excuses nobody again.

**Tests.** `ErasureTest.anEmptyPlaintextStreamHoldsErasuresUpSinceNothingStopsItsNextEvent` replaces the test that demanded the opposite. The test of the dead disk now writes the claims as 0.6.0 left them.

**Cost.** An unused plaintext stream has to be classified, migrated or deleted. This also ends lanterns-9, where the console said so already.
