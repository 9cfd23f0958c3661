# notaries-4: an id that moves within embedded JSON outlives its erasure (open)

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it shows.** A producer moves `$.after{}.trip.courier_id` and a phone up a level. The append is accepted, and both are served after the erasure. An id that moves into a JSON key, or stands beside a null parent, is accepted too.

**Cause,** by reading. `MissingIds` walks only the outer document.

**Fix.** None has been tried.

**Test.** `testing/bugs/sealing/notaries-4.py`.
