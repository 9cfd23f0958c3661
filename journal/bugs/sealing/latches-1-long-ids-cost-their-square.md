# latches-1, latches-2: some long ids cost the square of their length

**Found by** the tester of rights and bad input (a model).

**How it shows.** Under `ids: ignore-case`, an event whose id is 12,000 times `Σ` stops other streams' appends for 18 s (latches-1). Two exports of an id with 200,000 spaces stop that node's erasures, by reckoning for 15 minutes (latches-2). Neither raises an alarm.

**Cause.** `String.toLowerCase` looks for the word's end at each `Σ`. `Padding`'s patterns try again from every space or leading zero. Both run on the live threads.

**The bug is still open.** Proposed: make both linear, and then limit ids in requests and live appends to 4,096 bytes. Mapping letter by letter would change key ids, so the result must equal the JDK's.

**Test.** `testing/bugs/sealing/latches-1.py` and `testing/bugs/erasure/latches-2.py` are expected to fail.
