# lanterns-3: a second migration's plaintext counts as 0 B

**Found by** the tester of the console (a model).

**How it shows.** The console says "1 stream holds plaintext, 0 B" of 50,000 events whose names are in the clear.

**Cause.** `EstateSurvey.member` takes the bytes before the first marker, and a stream that was sealed from its start has none.

**The bug is still open.** Proposed: give the stream's size, or "unknown".

**Test.** `testing/bugs/console/lanterns-3.py` is expected to fail.
