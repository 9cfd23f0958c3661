# sextons-5: a second person's id that moves to another level outlives her erasure (open)

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it shows.** `$.delivery.courier_id` becomes a top-level `courier_id`. She is `erased`, and her id and phone are still served.

**Cause.** `MissingIds` looks only where the path breaks off, and `IdNames` needs whole words.

**Fix.** None has been tried.

**Test.** `testing/bugs/sealing/sextons-5.py`.
